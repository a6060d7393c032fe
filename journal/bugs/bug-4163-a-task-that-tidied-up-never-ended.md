# Bug 4163: a task that removed its own job directory was repeated without end

**Who found it.** An independent test of [bug 3972](bug-3972-a-swapped-directory.md)'s mend, which bred it.

**How it showed.** A script made a directory in `dir` by its full path, entered it by a relative one, and removed it by its full path. It never got a result, and `pass show` gave no reason.

**The cause.** The copy took the task's own removal for a stranger's swap, in every repeat.

**The mend.** The view looks for no swap at or below a real directory that the process has itself removed or moved, by whatever path.

**The test.** `TestATaskMayRemoveTheRealDirectoryInWhichItWorks`.
