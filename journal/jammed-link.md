# A jam must not feed itself

**Problem.** halcyon.yaml **failed** at `c37b2fd`, on a machine at a load of 190 to 370: 85,100 of 216,000 frames were refused. A starved machine may cost that. But six minutes after the detector had stopped,
with the load halved, 60 of 80 buffers were still silent, and buffers and stores still used 18 cores. We stopped it there, so it has no report.

The sockets told why. Round trips took 1.5 s, because the rig's packet mover was saturated. A quarter of the buffers' packets were retransmissions, 1,400 connections were opened each second, and one store
had 460 transfers open where the window holds about five. The rig supplied the delay, but a router with a deep queue could too, and Butterfly supplied the packets. It had two loops.

## Stuck transfers made room for more
A transfer with no byte for half a second is left out of [the window](backfill.md), so that a dead source does not hold up the rest. On a jammed link that is every transfer. The gate admitted a window more each half second, and each one opened a connection.

| Option | |
|---|---|
| Count stuck transfers | A dead source would shut the gate for five seconds at a time. Not built |
| Admit nothing more from a source that has stuck transfers | Halcyon has some 600 pairs of store and source at a site, so this still allows seconds of queue. Not built |
| **A store leaves out at most 32** | Three lines. A small cluster never gets there; at Halcyon's counts it is 512 a site in place of some 7,000 |

## The window measured its own queue
The next play, at `920c859` and a load of 130, had 7 transfers open at that store, and was no good either: Ridgeway, whose link never sagged, was 9,000 frames behind after 150 s. We stopped that too.

The window is three round trips, and the round trip was the quickest *request* of the last minute. That counts two busy machines and the link's queue. It read 100 ms in place of 50, so the window was twice
what the link and its queue hold, about a third of the frames' packets were sent again, and the queue never emptied to give a better reading.

Thirty seconds of Halcyon's counts with no faults, one run each. By mistake they scrubbed twice a second, which took 43% of the stores' CPU, so the machine was as starved as before:

| The round trip | Horizon | Frames owed to Corbel, Ridgeway |
|---|---|---|
| The quickest recent request (`cc837b8`) | about 350 ms | 3,038; 2,476 |
| Held to 50 ms by hand, with [the stretch](true-rate.md) | 200 ms | 758; 1,219 |
| **The quickest that a connection was ever accepted**, with the stretch | 204 ms | 154; 179 |

The last two are the same window, so their difference is the noise. The kernel accepts a connection, so a busy node does not count. A path that lengthens for good is no longer noticed, but the stretch covers that:
in these runs it settled at 1.5.

**Wrong guess:** that the stretch or the larger budget for fetches, both new, had caused it. The first row has neither. The same drill had passed at `fea150c`, on a machine with more to spare.

With both fixes halcyon.yaml passed, at a load of about 100, though it [caught up slowly](first-version-at-scale.md#halcyon).

**Not shown:** that the first collapse would now end by itself. It was not provoked again. Timeouts on connecting are still fixed at 2 and 3 s, so a path with a round trip of seconds carries nothing.
