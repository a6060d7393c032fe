# Bug 870: `send FILE...` saved half of a file that was still open for writing

**How it showed.** An independent tester found it. A writer paused in the middle of its last file, and `send 1 s000 /data/*.raw` saved that half as the frame. The whole frame then got 409.

**The cause.** Only `--follow` asked the kernel whether a file is open for writing. The other forms only looked for a change during the read, and a file on standard input was not checked at all.

**The fix.** One function, `checkFinished`, judges the end of every file that is read: a FILE, standard input, a followed file, and that of `file put`. If the file is open for writing or has changed, its end is not sent, and the command fails.
`send` does not wait for the writer, since one that dies closes its file too. `--short-last` vouches for an open file, as it does for a pipe.

**The test.** `TestAFileThatIsOpenForWritingIsNoFrame`.

**The cost.** A script that sends a temporary file which it has flushed but not closed must close it first, or give `--short-last`.

**What is left.** Linux tells of writers only on a local filesystem, and only to the file's owner and to root. Elsewhere, and once a writer has died, half a file looks just like a short one. That is bug 110.
