# A broken program must not take the farm, or the results, with it

All figures are from the simulated workers of `internal/keeper/dispatch`, with a deadline of 60 s. Those for the rules that lost came from a one-line change to the final code.

## Which run goes first
Prompt passes went oldest run first, and nothing could stop their attempts. An old backlog, or a program that hung, then kept the live run from every slot.

| Rule | The live run, behind an old backlog of 1,000 s | A run that ends with a backlog of 50 s, and the next |
|---|---|---|
| Oldest first, as it was | none of 480 frames had a result | the same order as below |
| The live run strictly first | the same order as below | **153 s**, and 4 s |
| Live and just-ended runs first, the older of them ahead | 4 s at worst | 52 s, and 44 s |

The first version of the last rule remembered when each run had been live. It was replaced in "dispatch: find the run that has just ended without remembering it",
because a keeper that restarts across a run's end has forgotten. The rule now goes by counts of results, which every keeper has.

## A hang from the first frame
With no finished frame to compare with, a hang looks like a slow program, so it is never held against a frame. The pass only loses its priority. Without that, none of the next run's 480 frames had a result; with it,
the worst waited 7 s. A hung pass still took every slot that was idle for a moment, and the live run's median added wait was 510 ms. Allowing it one fresh attempt at a time made that 210 ms.

One mistake: attempts were stopped when their worker announced a new build, but the order to drop them was cleared in the same heartbeat, and the keeper adopted them again.

## A program that fails on all new frames
Workers that failed were probed with old frames, succeeded, and so confirmed every failure: 600 of 600 were committed, with no alert.

| Rule | |
|---|---|
| A share of the last commits | Only reasoned about. Failures take three attempts and come last, so one bad stream in 240 would look like total failure at a run's end |
| A budget of failures that successes refill | Only reasoned about. Every keeper would spend the same budget at once |
| **Half of the frames around it must have succeeded**, after the first ten | 11 of 600 committed. With one frame in five still working, 10 of 480. On a real cluster, 10 of 80 |

One bad stream, every third frame, and a burst of 48 were all committed unaided, within 11 s.

Holding back is not free. Each keeper tries each frame once for itself, and probes afterwards: 4,679 attempts for 720 frames, against 3,734 when all were committed.
At first a held frame was retried every second whatever else was waiting. A run that begins with 20 bad frames in 40 then took 150 s on four workers, and failed an
existing test that allows 120 s. Retrying only when no untried frame waits made it 110 s. Without holding back it takes 90 s.

Then a drill with a burst of 20 bad frames failed promise 4: 8 frames a second of 1 s each on 10 slots, a black hole, a restart of both sites, and a deadline of 30 s. The frames after the burst had not been tried yet, so the burst
was held and every keeper proved it again. Now up to 16 proven failures wait at a keeper, with their claims, for their neighbours to be tried.

| | Simulated: extra attempts, worst wait | The drill: attempts for 720 frames, worst added wait |
|---|---|---|
| Held at once | 190, 23.8 s | 1,064, 48 s |
| Waiting first | 158, 16.4 s | 956, 38 s |
| Never held | 158, 16.4 s | 916, 38 s |

That drill still fails, and so it does with nothing ever held: its farm is 84% busy before any fault, and the machine was shared and heavily loaded. Each row is one play.
The remaining cost is the proof itself, at least three attempts and three probes for each bad frame.

That rule was later [replaced](blame.md), and the drill now passes.
