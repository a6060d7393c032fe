# Bug 2318: only root got an overlay

**How it showed.** An independent test of other filesystems found it. A worker that was not root gave no result with a `dir` that was too large to copy.

**Cause.** An overlay works with the capabilities of whoever mounted it, and the launcher had only the one to mount.

**Mend.** The launcher gets the others too, within its user namespace, and drops them before it becomes the program. An overlay cannot copy up what another user or group owns. The tracer stops a process before it tries, and the task is repeated with copies.

**Test.** `TestTheViewsOfAnOrdinaryUser`.

**Cost.** See [the program's view](../the-programs-view.md).
