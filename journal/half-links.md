# Both links at 40% leave too little slack (open)

**Problem.** half-links.yaml **failed** at `5ee88da`: 6 of 1,440 frames were refused, against promise 6. Its links together carry 1.2 times the data rate, less outputs and retransmissions,
its buffers hold 12 s, and one of them takes two fifths of the data. The machine was busy, but the failure came back on the testbed. Each row is plays of the unchanged scenario, three to a machine of eight cores unless it says otherwise.

| Code | Plays that refused frames |
|---|---|
| `cc837b8`, before [the stretch](true-rate.md) | 2 of 16 |
| `5ee88da` | 5 of 8 |
| **The stretch is for overdue first copies alone, for 20 s after one has waited** (kept) | 2 of 8 |
| That, and worse classes get a quarter of the plain window for 2 s | 7 of 24 |
| That, and overdue copies get at least twice the plain window | 4 of 8 |
| That, and the round trip timed by requests again, which widens the window | 4 of 8 |
| No stretch after an overdue copy; the same without `eee0423` (four to a machine) | 3 of 8; 3 of 8 |
| No stretch at all; the same without `eee0423` (four to a machine) | 3 of 8; 2 of 8 |
| No stretch, no `eee0423`, and timing by requests (six on 32 cores) | 1 of 6 |

The failed plays refused 1 to 40 frames, each on record, and no saved frame was lost. The samples are small: only the first two rows clearly differ, so the kept change's gain is not proved.

**Wrong guesses.** That the stretch was the whole cause: the older code fails too, and single passing plays had hidden that. That late copies take the slack: shutting them out changed nothing.

**Next.** Record, in a failing play, which buffer refuses, what each link carries, and how first copies are split between the links. The suspect is that a buffer orders only an eighth of itself at a time
from each site, so the hottest gets too few of the link's connections. [The simulation](simulation.md) has a related failure with small, full buffers, and is the cheaper place to try that.
