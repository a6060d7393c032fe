# Bug 3407: a program with a huge dir was killed midway

**Who found it.** The mend of [bug 3637](bug-3637-a-second-change-of-view-killed-midway.md) admitted it.

**How it showed.** A program took a lock by an absolute path, and renamed a directory of its `dir`. It was killed, and the lock stayed.

**Cause.** An overlay in a user namespace cannot rename a lower directory, or copy up what an unmapped user owns. The worker gave it up at such a write, by killing the process.

**Mend.** In scratch, the worker now makes the overlay take the write: see workdir/takeover.go. It rebuilds a directory in the upper layer before that is renamed.
It puts another user's directory there as it is first looked up, and another user's file as it is first written. So a `dir` that belongs to root no longer loses its overlay either.
Where that cannot be done, as for a directory in which the process works, the call is refused. The process then runs to its end, and its task is repeated in a copy.

**Rejected.** To give the overlay up before the first lasting write would have been less code. But a program with a huge database and a log would then get no result. Linux allows `redirect_dir` to no user namespace.

**Tests.** `TestViewOfAHugeDirKillsNoProgramMidway` and `TestViewOfAnotherUsersHugeDirKillsNoProgramMidway`, which failed first.

**Cost.** A directory that is renamed is copied. A process that needs more copies than scratch has room for is stopped, as in any view, and its task is handed back.
