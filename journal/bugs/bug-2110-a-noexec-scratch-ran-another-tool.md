# Bug 2110: on a noexec scratch, a program ran another tool

**How it showed.** An independent test of other filesystems found it. A program put its own `bin` first on `PATH`. Scratch was mounted `noexec`, so the shell passed over the copy, ran the system's tool of that name, and the result was `ok`.

**Cause.** The working directory lies in scratch, and nothing checked that files can run there.

**Mend.** A worker tries that as it starts. If they cannot, it hands back each task whose process tries to run a file in its part of scratch, copied or made by itself, and names the mount and the cure.

**Rejected.** To refuse to start would be shorter, but `/tmp` is `noexec` on many hardened machines, where programs that are named by an absolute path work well.

**Test.** `TestAProgramWhoseToolsCannotRunInScratchIsRefused`, which failed first.

**Cost.** On such a scratch only, the tracer also stops at `exec` and `access`. See [bug 3256](bug-3256-a-noexec-scratch-stopped-sound-programs.md).
