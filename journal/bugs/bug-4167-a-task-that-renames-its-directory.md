# Bug 4167: a task that renames the real directory in which it works then finds it empty (open)

**Bug 4167 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of [bug 4163](bug-4163-a-task-that-tidied-up-never-ended.md)'s mend. 74b17363 has it too.

**How it shows.** A script with a copy of `dir` works in a job directory, renames that by its full path, and runs `cat hits | wc -l`. By hand it stays in the directory and counts 3. Under a worker it commits 0.

**The cause.** A copy follows names, as in [bug 3972](bug-3972-a-swapped-directory.md).

**What we tried.** That bug's mend repeated such a task, which never ended, and also caught tasks that only leave the directory. The copy would have to follow the rename.

**The test.** `TestATaskStaysInTheRealDirectoryThatItRenames` is expected to fail.
