# Bug 503: a frame that kills its worker got its result late (open in part)

**How it showed.** An independent review found it. A frame that killed its worker after a minute got its result after 28.

**Cause.** Its three trials waited for 2, 4 and 8 times as long as the workers had lasted. Other keepers took the frame during each wait, and each counted the deaths from nothing.

**Fix.** The wait is there to show that workers do not die without the frame, and ten workers show that in a tenth of the time. So it is divided by the number that outlived the last death.
While there are two of those and the trial is near, the keeper keeps its claim, so that one keeper does all the counting. A worker on trial must still have lived for two to four times as long as the dead ones, and have succeeded since.

**Tests.** `TestAFrameThatKillsItsWorkerAfterAMinuteHasItsResultInTime` failed first. It now takes 8.5 minutes and seven workers, and 12.5 minutes if each death takes 90 s. `FuzzPreemptionFailsNoFrame` guards the other side.

On real processes, with four or five workers a keeper and a busy machine, an independent tester's frame of one minute took 13.5 minutes and 39 workers. Speculative attempts at several keepers are the likely cause.
The review's own script, whose deadline is 60 s, still fails: its result took 121 s.

**Cost.** A sound frame that has lost four workers may wait at one keeper for a quarter of `deadline` while others have room.

**Still open.** A sound frame must survive the loss of six workers, so a verdict takes seven deaths. They follow one another, and so do not fit 15 minutes if each takes over about 100 s.
Running the trials side by side would move that limit, and has not been tried. No rule can remove it, since one death may take longer than the deadline.
A keeper with fewer than three workers has no such witnesses, and nor has a pass without a success, so there the old waits stand. `scripts/known-bugs 503` shows a death that stands for three minutes.

**A second reader does not accept this as a limit** at 100 s or 30 s. One death looks like preemption, so to refuse the frame then would fail sound ones, and a wait is the lateness itself. That proves a limit only where two deaths in turn do not fit the deadline.
Below that, the figures come from seven deaths in turn and from the waits between them. Those are choices, and trials side by side have not been tried. So 503 is an open bug.
