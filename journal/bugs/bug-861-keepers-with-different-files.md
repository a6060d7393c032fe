# Bug 861: keepers with different cluster files leave streams to nobody

**How it showed.** An independent tester found it in the mend of [bug 831](bug-831-keepers-that-are-apart.md). One of Corbel's three keepers was dead and taken from the cluster file, and only one of the other two had restarted.
Corbel's stores were emptied, and one stream of six was not copied back, in both plays. The status warned that saved frames were in one location only. With both keepers restarted, or with a build from before that mend, all came back.

**The cause.** The shares, and their orders, come from the keepers that each keeper's own file lists (`successions` in internal/keeper/share.go). One took the even streams, and the other the second, fifth and sixth of every six.
Before, they came from the keepers that were up, on which these two agree. By the same arithmetic, adding a keeper leaves streams out until the others have restarted.

Files that list different streams had the same effect, since a stream's share follows from its place in the list.

**The fix.** In the census, each keeper gives a checksum of its site's keepers and of the streams, as its own file lists them (`division`). It leaves no share to a keeper whose checksum differs from its own.
Those that agree so look after all the streams among themselves. A keeper of an earlier version gives no checksum, and counts as differing.

**The cost.** Until a site's keepers have the same file, two of them look after each stream, as they do when they are apart. The census has one more field.
A difference is noticed at the next census, within about half a second. One that never answers the census is taken to agree, which is part of what is left of bug 831.

**The test.** `TestNoStreamIsLeftOutWhileTheClusterFileChanges` tries a further keeper, another order of keepers and a further stream. Without the fix, each left streams to nobody.
