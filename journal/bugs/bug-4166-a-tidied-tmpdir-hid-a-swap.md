# Bug 4166: a task that removed any directory was no longer guarded against a swap

**Who found it.** An independent test of [bug 4163](bug-4163-a-task-that-tidied-up-never-ended.md)'s mend, which bred it.

**How it showed.** A task ran `rm -r $(mktemp -d)`. Somebody then swapped a directory of `dir`, and the task committed a mix of both versions.

**The cause.** The first form of that mend stopped looking for any swap after any removal.

**The mend.** The view remembers which directories the process has removed or moved.

**The test.** The second case of `TestATaskIsRepeatedIfItsDirectoryIsSwapped`.
