# The waits around the links

## The problem
In steady.yaml a result came 1.08 s after its frame's close, less the work. Half of that was transit. The rest was 0.14 s to notice, claim and fetch,
and 0.4 s from the work's end to the result. A killed worker's frames restarted after about 3 s, and a dark site's after 5 to 7.5 s.

All drills here are single plays on the testbed's 8-core machines, which are slow, and with the gate as the links' scheduler. *Short* is steady.yaml cut to 40 s.
*Story* figures come from the virtual-time tests in `internal/keeper/dispatch`.

## A steady run

| *Short* | Added wait: p50 | p99 | worst | From the program's start to the result, less 2 s of mean work |
|---|---|---|---|---|
| Before | 1.08 s | 1.72 | 1.83 | 0.46 s, in a play of 25 s |
| Few commits are not paced; a claim in transit is given back as soon as the other site has the frame | 0.98 | 1.99 | 2.62 | 0.40 |
| The same, and the commit waits only for a neighbour's copy | 0.78 | 1.68 | 1.77 | 0.19 |
| As the last, with no claims in transit | 0.85 | 1.32 | 1.87 | 0.19 |
| As the last, with claims in transit that are kept for 2 s | 0.73 | 1.20 | 1.28 | 0.19 |

**Pacing.** A keeper rested for 50 ms after every write, and for 200 ms after five. It now paces only above ten writes a second. That gained about 0.06 s.
A busy keeper writes up to twice as often as before; the ledger's bytes at high rates were not measured again.

**Claims in transit.** A claim takes 100 ms, and a keeper hears of a frame from its buffer long before a store has it. But claiming early means choosing the site early.
We chose the one that gets the stream's first copies, and guessed that it would nearly always have the frame first. It does not: without early claims it won half of the frames.
So giving the claim back whenever the other site was quicker made the tail worse, since a new claim takes over half a second and this site's copy was nearer than that.
The commit "dispatch: keep a claim for a second after the other site gets its frame" replaced that rule: a claim is now kept until it is 1 s old, or 3 s while no site has the frame.
We did not keep it longer because a sagging site would hold frames up. That is a guess, and it has a price: in the whole steady.yaml, three frames of 1,440 started after 1.7 to 1.9 s, which fits a claim given back.
Keeping it for 1.5 s did not help: one play of that had a worst wait of 2.31 s, against 2.06.

Reasoned about and not built: starting the program before the claim is answered. Both sites would often start one frame, and steady.yaml allows 1% of waste.

## When is an output safe enough to commit?

| | Wait for the other site, up to 0.5 s | **Wait for a neighbour, and ask the other site at the same moment** |
|---|---|---|
| Added wait, p50, *short* | 0.98 s | 0.78 s |
| WAN bytes a byte, *short* | 2.10 | 2.10 |
| CPU seconds a GB, *short* | 325 | 323 |
| Outputs lost with Ridgeway in lose-a-site.yaml, of 1,440 | 0, before all of these changes | 1 and 2, in two plays |

An output can be made again, and one that is lost is listed. So we took the 0.2 s on every frame. Each output also costs one more local write, and a deletion.
The loser is the code that "keeper: commit an output once a neighbour has it" replaced. Leaving the far copy to repair was not built: it would widen the window and gain nothing.

## A dead worker, and a dark site

**A closed connection** now ends a worker's leases at the next sweep, within 250 ms. The end of a poll's context could not tell us, since a worker with news breaks its poll off.

**A worker that is only silent** still has 3 s. We tried backups after 1.75 s of silence, or longer if other workers had been as slow. It wasted an attempt in
`TestAFinishedLeaseIsCommittedByAKeeperThatLacksTheClaim`, whose worker is merely moving to another keeper, so we took it out before it was ever in the history.
The *short* plays above had it in, and have no silent workers.

**A dark site's claims** stood until its sessions lapsed. Shorter sessions were not tried: etcd's least is 3 s with our election timeout, and one slow election would end everybody's.
Instead the other site deletes the claims after 1.5 s without a write from any of its keepers ([results.md](../docs/architecture.md#four-ideas)). A silent keeper whose neighbours speak is left alone, because its workers bring their leases to them.

| Whole scenarios | Own wait before: p50, p99, worst | After | Attempts a result, before and after |
|---|---|---|---|
| steady | 1.08, not noted, 1.9 s (on another machine) | 0.73, 1.25, 2.06 s | 1.000 after |
| site-dark | not played; the worst added wait was 9.6 s on another machine, and is now 5.1 | 0.94, 2.10, **4.57** | 1.002 after |
| preemption | 1.11, 4.55, 7.07 | 0.77, 2.92, **5.56** | 1.029, 1.027 |
| lose-a-site | 1.44, 7.70, 9.72 | 0.96, 4.63, 6.61 | 1.022, 1.019 |
| split-brain | not played | 0.90, 9.10, 11.5 | 1.008 after |
| starved | not played | 0.70, 22.5, 28.6 | 1.006 after |

**The aim of 4 s is missed in both.** In site-dark the first frames start again about 2.2 s after the cut, and the last 1.7 s later. We take that for the wait for slots, since Ridgeway's 30 then have 24 slots' worth of new work too.
In preemption the latest results are of frames that were about to finish when Ridgeway's keepers were killed for 3 s. They wait for the restart or are done again, and no worker was struck, so none of it is excused.

## Backing up long attempts at the other site

A site with a fifth of its slots idle starts any frame that the other has had for too long. *Story:* halcyon.yaml's frames, work and slots; a fault after 60 s of 80.
In the stories one site wins nearly every claim, so that is the one that goes dark, and it does so with claims that last 5 s. This was built only in the dispatcher, and never played in a drill.

| A backup after | A site goes dark: worst added wait | attempts a frame | Half of the workers die: worst | attempts a frame |
|---|---|---|---|---|
| **never** | 29.5 s | 1.12 | 24.4 s | 1.06 |
| 15 s | 15.5 | 1.17 | 20.4 | 1.11 |
| 10 s | 13.6 | 1.49 | 24.4 | 1.40 |

The gain is real, and we had expected less. But even 15 s costs 5% more attempts at all times, which is all that halcyon.yaml allows, and 10 s costs 35%.
"dispatch: do not back up the other site's long attempts" removed it. A limit near the 99th percentile of the work might be worth its 1%.
