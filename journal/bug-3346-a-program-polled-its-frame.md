# Bug 3346: a frame in a file could not be polled, and had a time

**Who found it.** An independent test of the upgrade.

**How it showed.** A program that read its frame with asyncio failed on every frame. And `gzip -c` gave other bytes for each attempt at one frame.

**Cause.** Since the mend of bug 2115, standard input is a file. epoll takes no file, and gzip stores a file's time.

**Mend.** The file has a fixed time. The first program fails in the manual's trial by hand too, and does so loudly, so the manual and the changelog give it `cat |`.

**Test.** `TestAFrameHasOneTime`, which failed first.

**Cost.** One call for each task that has a process of its own.
