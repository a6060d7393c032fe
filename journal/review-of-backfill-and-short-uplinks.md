# A review of backfill and short uplinks

A tester who wrote none of them attacked [the rules for a short uplink](a-short-uplink.md) and [for leaving a slow store](a-thousand-machines.md). Each drill was played once, with three keepers a site, on 5 of 32 cores that other work shared.

## What broke

- [Bugs 6580 and 6582](bugs/bug-6580-backfill-stays.md): backfill stays at a slow store that has once kept up, and at slow stores that are the greater part.
- [Bug 6581](bugs/bug-6581-crawling-disks-seem-a-short-uplink.md): crawling disks are given twice as many extra copies as before.
- `one-slow-store.yaml` failed, with a catch-up of 2.29 times what the link allows. It also refused 23 frames while Corbel was cut off. The machine's disk stalled 17 times, so we do not blame the rules for those, but there was no control.

## What held

The drills took 4 MB/s, and had a cut of 40 s.

| Play | Load average | Catch-up | Live p99 |
|---|---|---|---|
| Seven equal stores a site | 125 to 160 | 23.6 s, where the link allows 19.6; 2.14 WAN bytes a byte | 1.8 s; 6.9 s while catching up |
| Two stores a site, one with a slow link | 90 to 135 | 31.8 s, where the link allows 19.6 | 1.2 s; 2.1 s |
| One slow source of four | 130 to 210 | 26 s by a keeper's catalog; the play was not judged | |
| The simulation of one slow disk of six, with three keepers | | 60 s, where 56 would do. 16261beb took 86 s | 3.3 s |
| The planner's model, with a debt larger than the budget and up to three slow stores of six | | 60 or 61 s, where the link allows 60 | |

Short uplinks and long round trips were not played on real processes, and neither were sites of more than seven stores.
