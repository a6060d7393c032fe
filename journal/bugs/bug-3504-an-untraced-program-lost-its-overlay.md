# Bug 3504: an untraced program with a large dir got no result (3405 is open)

**Bug 3405 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** A build with `-fsanitize=address` was handed back for ever, since its `dir` was too large to copy.

**Cause.** The mend of [bug 3185](bug-3185-an-overlay-lost-a-lasting-write.md) gave no untraced process an overlay.

**Mend.** A `dir` that cannot be copied is an overlay at its place in the copy, where absolute paths stay real. Unless the worker is root, all its files must be the worker's own.

**Test.** `TestAnUnwatchedProgramHasAnOverlayOfADirThatCannotBeCopied`, which failed first.

**Cost.** None.

**Left: bug 3405.** That overlay refuses to rename a directory of `dir`, and nothing tells the worker. The output is wrong if the program ignores the error. The test's last step is expected to fail.

We tried `redirect_dir=on`, with which an overlay renames any directory. Linux 7.3 refuses it in a user namespace, both with `userxattr` and without.
Two other ways were only reasoned about. Copies of the directories in the upper layer would hide the large files below them.
A seccomp listener could hear of each rename with no tracer, but a signal then interrupts the call ([bug 943](bug-943-preemption-committed-short-outputs.md)).
