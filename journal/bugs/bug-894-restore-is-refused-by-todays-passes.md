# Bug 894: `run restore` was refused by the cluster file's later passes

**How it showed.** An independent tester found it. A run was archived with no groups. The cluster file then gave the prompt pass groups, and gained a calibration that names one of them. `run restore` exited 2, with `"tpc" matches no group of pass prompt`.

**The cause.** The mend of bug 881 brought it in. A restored prompt pass no longer takes the file's groups, but an opening still demanded that all the file's passes fit it.

**The mend.** That is not demanded of a restored run. It gets those of the file's passes that fit, as any run does whose cluster file has changed since its opening.

**What it costs.** The passes that do not fit are left out without a note. docs/archive.md says so.

**The test.** `TestARestoreLeavesOutThePassesThatDoNotFit`, in lab/e2e.
