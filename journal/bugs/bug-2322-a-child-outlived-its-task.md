# Bug 2322: work under `timeout` outlived its task

**How it showed.** An independent test of ordinary programs found it. A wrapper ran its work under coreutils' `timeout`, which makes a process group. After the pass was cancelled, 4 processes still ran. With the program's own `timeout`, 16 piled up on 4 slots.

**Cause.** The worker killed only the first process's group.

**Mend.** It kills every descendant, and every orphan that has the family's tag, until none is left. Only then is the slot free. [The program's view](../the-programs-view.md) says why this is not done with a PID namespace.

**Test.** `TestNoProcessOutlivesItsProgram`. It replaces a test that had a daemon outlive its task.

**Cost.** A daemon that a task starts no longer serves later tasks.
