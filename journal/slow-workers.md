# A slow worker is the last resort

**Problem.** Workers got frames in turn. An attempt is overdue at twice the longest of the last 256, and a slow worker's own attempts set that longest. So it set the worst wait while quick workers stood idle.

**The rule.** A frame should go to a slow worker only if it would otherwise wait longer than that worker delays it. A keeper measures both: the delay beyond twice the pass's usual time, and how long frames stay in the backlog.
Transfers are judged apart from the whole attempt, since ten seconds of work hide a read that takes five. They are judged while they go on, because the first slow attempt may take a minute to end.

| `-run SweepPoint -point streams=12,stores=5,machine=4.5,story=slow-worker,outage=70,after=10`, one play | Before | After |
|---|---|---|
| Wait at the median, p99 and worst | 1.1; 58; 69 s | 1.1; 4.0; 6.0 s |
| Attempts | 1,212 | 1,206 |

| Option | |
|---|---|
| Leave slow workers' times out of the longest | Not built. In a full farm of unequal machines, every attempt of the slower half would be made twice |
| Compare each worker with the pass's usual time alone | A first form. A slow store delays all workers, and all would then be held back. Each is now compared with its keeper's median worker too |
| Never try a slow worker again, but in a backlog | A first form. One that was named for sitting on its leases would have stayed so for good |
| Time every attempt that was overtaken | A worker that never answers was set aside after two, and so never named. `TestAWorkerThatStandsOutIsNamed` failed |

**What is left.** A worker's delay fades by half each minute, so one that stays slow is tried again every few minutes, and delays those frames. A keeper with one worker has nothing to compare it with.

## The newest frames

After an outage had left 20,000 frames, a live frame's result came 19,985th. One claim in sixteen now goes to a stream's newest frame, so the oldest wait at most a fifteenth longer.
Only the very newest frame qualifies, so a backlog that no longer grows is still worked off in order. Each such result is a range of its own until the backlog reaches it.
