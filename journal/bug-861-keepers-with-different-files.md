# Bug 861: keepers with different cluster files leave streams to nobody

This bug is open.

**How it showed.** An independent tester found it in the mend of [bug 831](bug-831-keepers-that-are-apart.md). One of Corbel's three keepers was dead and taken from the cluster file, and only one of the other two had restarted.
Corbel's stores were emptied, and one stream of six was not copied back, in both plays. The status warned that saved frames were in one location only. With both keepers restarted, or with a build from before that mend, all came back.

**The cause.** The shares, and their orders, come from the keepers that each keeper's own file lists (`successions` in internal/keeper/share.go). One took the even streams, and the other the second, fifth and sixth of every six.
Before, they came from the keepers that were up, on which these two agree. By the same arithmetic, adding a keeper leaves streams out until the others have restarted.

**A fix to try.** Each keeper names its site's keepers in the census, and leaves no share to one whose list differs from its own. It has not been tried.

**The test.** `lab/known/promises/keepers_with_different_files_leave_streams_out.py` is expected to fail.
