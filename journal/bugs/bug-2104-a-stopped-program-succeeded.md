# Bug 2104: a program that was told to stop had half an output committed (3182 is open)

**No program now runs untraced unless it says so, and the rest of bug 3182 is a limit:** see [declared directories](../declared-directories.md).

**How it showed.** An independent test of the limits that the journal admits found it. A program caught SIGTERM, and exited 0 with half its output. Its worker got the signal 2 s later, and 2 of 2 short outputs were `ok`.

**Cause.** The tracer saw the signal, but not who sent it. So it only held the result for 1.1 s, to see whether the worker was signalled too.

**Mend.** The tracer reads the sender. A signal of preemption from outside the program ends the attempt as preempted, whatever the exit status, and a resident or shared process gets no further task. One that the process ignores does not count.
A site can choose its own signal for that, so any other from outside counts too, if it would have been deadly and the program catches it.

| Case | How the sender is known |
|---|---|
| A handler, or the default action | The signal names a process. It is the program's own if the tracer follows it, or lately did: `/bin/kill` is often gone by then |
| `sigwait`, `sigpending` | The tracer stops at the call's end, and reads the signal. It is the program's own if that was seen to send it to this process or its group |
| The program has made a PID namespace | A sender within it is the program's. One outside it has no number, and is judged as for `sigwait` |
| The kernel | SIGXCPU is a stop, unless the program set that limit itself (bug 3244). The others come from a timer or a terminal of the program's own |

A program's own signal still holds the result for 1.1 s, since a relay may be passing on one that came unseen.

**Tests.** `TestAProgramThatWasToldToStopHasNotSucceeded` failed first, in each convention. `TestAProgramMayEndItsOwnHelpers` guards the other side.
The test of a Python program that is interrupted from outside used to demand that its success be held. It now demands that there be none.

**Cost.** Each `kill` that a program calls now stops at the tracer. An operator's `kill -USR1`, as to `dd`, repeats the task.

**Bug 3182, mended for `signalfd`.** [A second reader](../proofs-read-again.md) saw that the proof below does not cover a traced program that reads its signals from a descriptor.
A filter cannot be added once a program runs. So a process that makes such a descriptor runs to its end, and its task is repeated. That build's later processes stop at every `read`, and the tracer judges each signal that one returns by its sender.
Two rows of `TestAProgramThatWasToldToStopHasNotSucceeded` failed first. Other programs pay nothing.

**Left: bug 3182.** The worker sees nothing of a program that it may not trace, or of work that a relay such as `docker` has done elsewhere.
Those still rest on the worker's own signal coming within 1.1 s, and a stage that they lose needs `pipefail`. `TestEveryStopAndLossIsNoticed` is expected to fail.

**Why no rule mends 3182.** Linux tells of a signal only to its receiver and to a tracer, and of a process's end only to its parent and to a tracer. Its other channels, such as auditing and accounting, need root.
Behind a relay the work may even be on another machine. So a program that was stopped unseen gives the worker some bytes and status 0, exactly as a sound program with a shorter output does.
The only rule that commits none of the first refuses all of the second: every relay, and every program on a machine that forbids tracing.
