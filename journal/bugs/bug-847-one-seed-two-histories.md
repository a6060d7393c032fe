# Bug 847: a seed of the simulation sometimes gave two histories

**How it showed.** It was found while mending bug 102. On a very busy machine `TestASeedDecidesEverything` failed once. Seed 1 of `BadDisks` then gave another history in about one play of forty, also without that mend.

**The cause.** Traces of every random draw showed, in both plays that we compared, a difference of one draw for a timer. Go draws a timer's rank each time that it is added to the heap,
and a timer that was stopped is added again only if it has left the heap meanwhile. That can differ between plays. We did not find out why.

**The fix.** A timer draws its rank once, when it is first added. Then 125 plays that were paused and resumed at random all gave one history. At the earlier rate that would be chance about one time in twenty.

**An attempt that failed.** Go leaves stopped timers in the heap while the collector wants to stop the goroutine. With that taken out, 5 plays of 200 still differed.

**The test** is `TestASeedDecidesEverything`, which shows it only now and then. **The cost** is that every seed has another timing, and two timers that are due together always fire in the same order.

An independent tester read the change beside Go's `timer.maybeAdd`, and found no fault: only timers in virtual time draw a rank, and a drawn one is never zero. The tester did not repeat the plays.

## A second cause: the buffer's gate saw the collector

The same test failed once more on a busy machine, again with seed 1, which took 88 frames in place of 86.
`leisure.Gate` sleeps while Go counts more runnable goroutines than processors. A simulated goroutine that waits for its turn is in none of Go's queues, so the count was that of the runtime's own goroutines.
It was mostly 0 or 1. When it reached 2, a buffer slept for a virtual millisecond. The older `leisure.Await` needs more than 8, which we never saw.

| Seed 1 of `BadDisks` | Sleeps at the gate | Frames | History | With the fix |
|---|---|---|---|---|
| Usual collector, 44 plays on crowded cores | 0 | 86 | The usual one | The usual one (one play) |
| `GOGC=30` | 40 | 88 | Another | The usual one |
| `GOGC=20` | 205 | 88 | Another | The usual one |
| `GOGC=10` | 398 | 86 | Another | The usual one |

**The fix.** In the simulation's runtime that count is always 0. A play in which the gate never slept keeps its history, as ten seeds that we compared did. The simulation does not model the speed of processors, so it says nothing of the gate's gain.

**The test.** The program that `lab/sim/lockstep`'s test plays under five settings of the collector now prints the count. Without the fix it failed three times of three.

## A third cause: weak pointers

Seed 1 of `Random` gave a second history in 2 of 20 plays with `GOGC` near 50, and in 9 of 10 with `GOGC=20`. We never saw it with the usual collector.
TLS keeps parsed certificates behind weak pointers. We infer that it parsed one again after a collection, which makes maps and so draws random numbers.

**The fix.** In the simulation's runtime a weak pointer keeps its object. Then five plays of five with `GOGC=20` gave the usual history. The program that `lab/sim/lockstep`'s test plays now prints whether a weak pointer still has its object.
