# Bug 2022: a wrong clock hid an edited file (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A keeper's clock was a day ahead during one `apply`. The file then got an `archive`, and every node restarted with it. The edit was ignored in silence, and an unarchived run was purged.

**The cause.** A node compared its file's time with the serial of the last `apply`, and a keeper compared it with the time of the map's file.

**The mend.** A file is an edit if no map has had its digest. It is then reported, and binds deletions, whatever its time. It stops being one when the running node sees a further `apply`, and the node saves that with its map.
A batch job has no disk, and cannot tell an edit from a file that was left behind. So once programs are signed, a worker runs those, unless the map has the very programs of its own file.

**A wrong first try** read no file's time at all. An old file then undid a later `apply` (bugs 3221 and 3222). So the time can still hold other changes back, and `status` then says so.

**The tests** are `TestAnEditedFileCountsUntilTheNodeSeesALaterApply`, and the end of `TestEveryWayToChangeTheArchivesIsChecked`, which fails without the mend.

**The cost.** `status` now also reports an old file that was never the map.
