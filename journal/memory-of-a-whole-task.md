# `memory` bounds the whole task (bug 5012)

It was `ulimit -d` for each process. So 600 MB of shared memory passed under a limit of 200 MB, each fork had a limit of its own, and a JVM failed for address space that it only reserves.

| Option | |
|---|---|
| A cgroup for each process of a program | Exact, and the JVM sizes its heap by it. It needs root or a delegated cgroup |
| Measuring the processes ten times a second | Works for any user. A task can exceed the limit between two looks |
| `ulimit -v` | Counts even more that is never used |

The worker uses the first where it can, and else the second. It makes cgroups only below its own. A watched process waits for its tracer, so it is moved before it can fork. An unwatched one does not wait, and is measured.
Resident sizes are cheap to read, but count a page once for each fork that has it. So proportional sizes are read, only when the sum of those is too large.

A shared program's tasks cannot be told apart. Each of its processes may use `memory`, and all together that much for each task and once more. If they exceed it, each task is tried in a process of its own, under the plain limit.

Version 1 of cgroups and the measuring were tested. The path for version 2 was written from the kernel's documents, on a machine whose memory controller is bound to version 1. If any step of it fails, the worker measures.
