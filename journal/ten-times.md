# Ten times the frames, for real

2,400 frames a second on 60,000 slots had been shown only with stand-ins. [The record](first-version-at-scale.md#ten-times-the-frames) has the runs.

## 24,000 busy slots, and 32,768 process IDs
| Option | |
|---|---|
| A resident program in each slot | Seven threads each: 168,000 |
| Each slot hands its pipes to the drill and becomes `sleep` | What the drill did until `8de9e26`. Still one ID for each slot that was ever busy, and of no use to anybody else |
| One process, with frames interleaved on its pipes | Every program would need a dispatcher, and could not fork for a frame. Not built |
| **One process, handed a socket for each frame** | The resident protocol, unchanged, on each socket. A program loads its geometry once, and forks or uses threads |

The price is blame. When a shared process dies, nobody knows which frame killed it, and frames that are leased together could fail together three times. So each is tried again in a process of its own.

One test failed once in some twenty runs: the program had died of SIGPIPE. `Serve` no longer referred to standard output, so the collector closed it, a frame's socket became descriptor 1, and Go ends a program whose descriptor 1 breaks.

## What large workers cost
The first drill, at 600 frames a second on a busy machine, took 26 ms of CPU a frame. At 2,400 it takes 9. Much of the difference is fixed cost and a quieter machine; the cures were not measured apart.

| Found | Cure |
|---|---|
| Each poll carries all of a worker's leases, and each lease causes several polls | News gathers for 2 ms a lease, 250 ms at most |
| By count, a third of what keepers hear is records of outputs, which the ledger has anyway | They are written every 4 s, unless an output is lost |
| 90,000 broken handshakes in a backlog. A worker would open a connection for each of 500 frames, and a put that is hedged and broken off costs one more | Eight transfers at a time; the hedge's patience follows the last put |
| Stores scrub in half a drill's time to settle, so a short one had them reread everything every few seconds | The scenario settles as Halcyon's does |

**Not cured.** Past the machine's limit, delay still feeds itself: a detector whose PUTs are slow opens more connections. And a PUT that is overtaken by 5 s is listed as never received until it arrives.
Putting small frames inside the `Take` would save two of a frame's nine requests, but would pass by the gate, and do nothing for 50 MB. Not built.

## A whole run: mostly the machine
The first run found [a convoy](keeper-at-scale.md). The second fell from 7,000 results a second to 2,000 when Corbel came back, and one stream's sets had hundreds of ranges. A keeper that lagged had heard of extra copies before
their primaries, and made them primary too. Those second primaries stay for ever, so this wasted disk as well. A restore now waits until every store of the site has answered again (`859dfe3`).

The third fell behind just the same, and the keepers were profiled again. They were keeping up: the benchmark's own detector was ten minutes late, and its lag was being counted as theirs. The fourth had half a core for each keeper.
On a machine of its own, the same code took the run at 12,000 frames a second with waits of 0.3 s. Scattered sets do still make a keeper that is far behind slower, and that has no cure yet.
