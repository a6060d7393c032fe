# Surveying the hosts before a play

**Problem.** A play at full size costs about 600 core-hours, and the two that failed did not say why. Their records showed hosts that were 90% busy, but not whether the time was stolen, which buffer filled, or when a cut had reached a host.
Roles went to hosts in the order of a list, though some hosts are half as fast as others.

| Question | Options | Chosen |
|---|---|---|
| How to measure a host's network | All send to all: a slow host drags every figure down. A ring: every host sends and receives at once, which understates a buffer, since that only sends | Pairs, in three rounds with other partners, and one direction at a time. A host's best figure counts |
| Who gets the fast hosts | An optimal matching | The groups that need the most cores, and then the most bytes, choose first. Zones are fixed when hosts are started, so there is little left to optimise |
| When to refuse | A margin of 1.5 or 2 | Only below 1, and the margins are printed. Butterfly is meant to work on hosts with little to spare |
| When a host saw a cut | The nodes' own logs, which notice only after 4 s | Datagrams to a host of each other location, five a second |

A sag is not seen in that way, and the judge still goes by the timetable. There is no verdict for each ten seconds yet: the summary gives the worst buffer and store of each, and the reader concludes.

## The first plays

**The question,** which one machine cannot answer: do the rules for slow machines carry 0.9 GB/s over real packets, on hosts as they come and with three of them slowed? At 8af883bb both plays of true-rate-6 failed, with 25 frames refused in one and a catch-up of 225 s in the other.
It takes the same 32 hosts of 90 cores. The survey only measures them, so that the plays can be compared.
