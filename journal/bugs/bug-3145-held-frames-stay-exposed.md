# Bug 3145: held frames stay exposed on a busy site (open in part)

It is mended for copies, and open in part for one parity: see [exposed frames](../exposed-frames.md).

[The measurements of parity](../parity.md) found it.

**How it shows.** Beside a dark site, a store is destroyed. Its held frames are then on one machine, or need every member of their group, until repair has caught up. Repair ranks as backfill, and so yields to new frames and to the prompt pass.

**What we tried.** Each figure is one play of `TestHeldFramesAreSoonSafeAgainOnABusySite`, in which the store goes after 60 dark seconds. It is how long frames were exposed, and how full the fullest buffer became.

| Extra copies and rebuilds rank as | Copies | One parity |
|---|---|---|
| Backfill, as now | over 62 s, when the play ended | over 62 s |
| Stranded frames, just behind new ones | over 62 s; 67% | 54 s; 58% |
| A buffer's extra copies | 21 s; 75% | 51 s; 62% |

As now, the buffers reach 55 to 60%. The second rank gains little. The third goes by age, and so comes before every new frame: a minute's frames already fill the buffers further, and we expect two hours' to have new ones refused. So we kept neither.

We then tried the third rank with a limit: the planner gave it only while every buffer had room.

| It was given | Copies | One parity |
|---|---|---|
| To held frames, while the unpinned part of each buffer was under half full | over 62 s; 67% | over 62 s; 64% |
| To held frames, while each buffer was under three quarters full | over 62 s; 66% | over 62 s; 64% |
| To all extra copies and rebuilds, outputs too, with that limit | 20 s; 74% | over 62 s; 63% |

No frame was refused. Only the last gains anything, and nothing for parity, where the bug matters most. It also moves the risk: a new frame that waits behind repair is on its buffer alone, and after a long outage the buffers would stay at the limit until repair had finished. So we kept none of these either.

We also tried the prompt pass's rank, which has a fifth as its share. For frames alone it gained nothing. With outputs too, copies took 59 s and filled a buffer to 75%, and one parity still took over 62 s. It was not kept.
