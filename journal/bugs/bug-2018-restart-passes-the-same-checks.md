# Bug 2018: a restart moved an archive with no `--give-up` (mended)

**Who found it.** An independent test of the archive.

**How it showed.** Both archives' addresses were mistyped, and the keepers were restarted. The map took them, and 10 of 10 evicted frames were in no archive that the cluster knew.

**The cause.** `cluster apply` made three checks, and a keeper's own file got only one.

**The mend.** Both ways describe a `change`, and pass it to one `check` and one `replace`. A restart gives up no archive, stream or program, so `status` names the `--give-up` that is needed.

**The test** is `TestEveryWayToChangeTheArchivesIsChecked`, in lab/e2e. It fails without the mend.

**The cost.** A restart no longer removes a stream or a program of an open run. The file becomes the map when the run has ended.
