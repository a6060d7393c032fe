# Four verdicts that went by something else than their fact

**Problem.** A tester who used the dashboard as a shifter would found three wrong statements, and one look that froze a keeper.

| Bug | What stood in for the fact | Now | Without the mend |
|---|---|---|---|
| 5011 | Free bytes, for room | No inodes is no room. A disk that has refused a copy reports none, until a trial file of that size fits | 100 MB were called free on a filesystem that could make no file |
| 5013 | The oldest unsaved frame's age, for the held frames' | The held frames' own age. The oldest unaccounted frame is named, and a loss that no buffer ever saw points at the detector | With 60 streams, some frame is nearly always held for a moment |
| 5015 | The keeper's own age, for a silence's | A keeper that has never heard a machine takes its neighbours' figure, and says "or more" | 5 s, when over 15 had passed |
| 5015 | Bytes gained, for growth | Bytes gained and owed, so that repaying a debt is no growth | After ten dark minutes the room was to last 7.4 hours, for 18.7 |
| 5021 | | All loss records of one reason are explained in one pass | 39,220 allocations for 5,000 gaps, each a copy of them all |

**A wrong first design for 5011.** We had a refused copy set the disk's room to 0. But a buffer takes its capacity from that figure, so one large frame beyond a quota would have had small ones refused that fit. The figure is now only for reports and for the choice among disks.

**Not done.** 5021 is only the quadratic step. Readers still work under the view's lock. How long a verdict has stood still counts from the keeper's start.
