# Bug 2016: a deletion by f8cda1f lost its grace to a later file (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A run was deleted under f8cda1f, with a day's grace. After the upgrade `delete_grace: 5s` was applied, and 15 s later `run undelete` got 410.

**The cause.** That build recorded no grace with a deletion, and the absent field was taken for 0.

**The mend.** Each map carries the earliest `delete_grace` that is known, and a deletion that records none gets that. It is the first map's, or that of the last map which an earlier release made.
Writing the grace into each old deletion was rejected: an `apply` could come before that write. A relative is mended too: deleting a run again, as a new archive demands, no longer shortens what was promised.

**The test** is `TestNoLaterFileShortensTheGraceOfADeletionThatRecordsNone`. It fails with the mend taken out.

**The cost.** One more field in the map.
