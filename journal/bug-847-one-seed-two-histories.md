# Bug 847: a seed of the simulation sometimes gave two histories

**How it showed.** It was found while mending bug 102. On a very busy machine `TestASeedDecidesEverything` failed once. Seed 1 of `BadDisks` then gave another history in about one play of forty, also without that mend.

**The cause.** Traces of every random draw showed, in both plays that we compared, a difference of one draw for a timer. Go draws a timer's rank each time that it is added to the heap,
and a timer that was stopped is added again only if it has left the heap meanwhile. That can differ between plays. We did not find out why.

**The fix.** A timer draws its rank once, when it is first added. Then 125 plays that were paused and resumed at random all gave one history. At the earlier rate that would be chance about one time in twenty.

**An attempt that failed.** Go leaves stopped timers in the heap while the collector wants to stop the goroutine. With that taken out, 5 plays of 200 still differed.

**The test** is `TestASeedDecidesEverything`, which shows it only now and then. **The cost** is that every seed has another timing, and two timers that are due together always fire in the same order.

An independent tester read the change beside Go's `timer.maybeAdd`, and found no fault: only timers in virtual time draw a rank, and a drawn one is never zero. The tester did not repeat the plays.
