# Bug 4041: a program that had failed once by chance could fail for good

**Who found it.** The developer, among the relatives of [bug 3961](bug-3961-a-pipe-cut-a-read-short.md).

**How it showed.** A program failed before it read, and then succeeded with a pipe. A later task mapped its frame, which a pipe refuses, and failed in every attempt on that worker.

**Cause.** A build that had once succeeded with a pipe never got the file again.

**Mend.** After a failure with a pipe, the build's next process gets the file.

**Test.** `TestAProgramThatFailsWithAPipeGetsTheFileAgain`, which fails without the mend.

**Cost.** A program that takes only a pipe is started once more after each failure.
