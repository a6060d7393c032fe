# Bug 3967: a directory was a "stale file handle" once it had been renamed in the real `dir`

**Who found it.** An independent test of the mend of bug 3407.

**How it showed.** A program listed a huge foreign `dir`, renamed a directory there by absolute paths, and searched again. `find | wc -l` was `ok` with 0 in place of 1.

**Cause.** The overlay still remembered the directory under its old name, with the upper one that the worker had made. It refuses the same inode under another name.

**Mend.** If the overlay refuses a name that is new to the process, it is made to forget. If it still refuses, the task is repeated with another view.

**Test.** `TestViewOfAHugeDirFollowsARenameOfTheRealDirectory`, which failed first as an ordinary user.

**Cost.** Up to two `lstat`s for each path that is new to such a process.
