# Bug 3341: a second opening of standard output lost what came before

**Who found it.** An independent test of the upgrade.

**How it showed.** `echo header; sort -o /dev/stdout` gave no header, and was `ok`.

**Cause.** Since the mend of bug 2115, a program that seeks in or truncates its output gets a file there. `sort` tries to truncate it, and does as well without. To open a file anew empties it.

**Mend.** Every such file is watched for openings, as [bug 3181](bug-3181-a-seek-went-unnoticed.md) began to do. If two were used, the task is repeated with a pipe, which the build keeps. A program that then seeks there can have neither, and fails with the cure.

**Test.** `TestASecondOpeningOfTheOutputLosesNothing`, which failed first.

**Cost.** Such a program's first task on a worker is started three times.
