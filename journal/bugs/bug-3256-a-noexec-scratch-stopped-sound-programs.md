# Bug 3256: a noexec scratch stopped programs that ran nothing from it

**How it showed.** An independent test of the mends found it, before any release had it. The command was `sh reco.sh`, and the script had mode 755. Every task was handed back.

**Cause.** The mend of bug 2110 went by a file's mode, and not by what was run.

**Mend.** On such a scratch, the tracer tells of each `exec`, and of each `access` that asks whether a file may run. Only a task that is refused one of those is handed back. A program that cannot be traced is still judged by its files' modes.

**Test.** The last case of `TestAProgramWhoseToolsCannotRunInScratchIsRefused`, which failed first.

**Cost.** None on other filesystems.
