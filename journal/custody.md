# Custody: say *saved* only when it can stay true

**Problem.** Promise 1 calls a frame saved once it is durable in two locations, and the readout is a location. But a buffer holds 90 seconds, 1.1 TB in all,
and a 20-minute sag keeps about 6 TB from Corbel. The buffers must drop their copies of those, which leaves only Ridgeway's. If a buffer's passing copy had counted as the second location,
from then on one failure could take frames that were called saved.

| Option | |
|---|---|
| Saved at the first site's fsync, and let go when full | Breaks promise 2 in every long outage |
| The same, and never let go | Refuses the detector 90 s into any outage, with one site healthy |
| Saved only when both sites have it | Honest, but ten seconds without a site leave 2,400 frames unsaved that could have been safe. This is a pin share of 0, below |
| **Pins** | The buffer promises, frame by frame and within a share of itself, to keep its copy until both sites have one. Other frames are `held`, on two machines of one site, and are not called saved |

The first two were weighed on paper. The pin is written with the frame, so a restart cannot forget it. Once pins run out, none is given until all have
cleared, so that the held frames make one gap in a stream and not many.

## A store's word counts for one life of that store

A buffer lets go on two acknowledgements, and hours can pass between them. Meanwhile the first store may come back with an empty or an old disk, and nothing
tells an old disk from a current one. So an acknowledgement names the store's *boot*, the buffer keeps a call open to each store that it uses, and the word counts only while
that boot answers. After a restart the buffer asks again, which moves no bytes if the copy is still there. What remains is the few seconds that it takes to notice a silent store.

With the rule taken out, the simulation first caught a buffer letting go of a pinned frame with one copy left at seed 137. So 137 schedules would not have shown it.
The rule did not cover a copy that rots while its store lives: see [simulation.md](simulation.md).

## What the pins' share buys and costs

Simulated, on the production code: a tenth of Halcyon, streams of 22 to 200 MB a frame, buffers of 90 s, links of 1.5. One seed.
The figures are from the first simulation. `go test ./lab/sim -run PinShare -long -v -timeout 0` plays the same on the real roles.

- *Blips:* in eight minutes a site is dark for 10, 20 and 60 s, a link sags to 40% for 60 s, and a store loses power. 11,520 frames.
- *Both:* one site is dark until the pins are full. Then the other goes as well, for 60 s or for 100 s.

| Share | Blips: frames saved by their first copy | Most frames unsaved at once | Time unsaved, frame-hours | Both: first refusal after | Refused in 60 s | Refused in 100 s |
|---|---|---|---|---|---|---|
| 0 | 0% | 1,423 | 57 | 86 s | 0 | 298 |
| 0.1 | 58% | 1,229 | 48 | 78 s | 0 | 512 |
| **0.25** | 64% | 898 | 33 | 63 s | 0 | 841 |
| 0.5 | 75% | 386 | 13 | 42 s | 413 | 1,372 |
| 0.75 | 97% | 21 | 0.2 | 20 s | 958 | 1,917 |

Unsaved counts frames older than five seconds: those that the loss of the healthy site would take. No share refused a frame in the blips, and the worst added wait (28 s) and
the catch-up were the same for all.

It is a straight trade. Each second of buffer given to pins saves one second of an outage's frames, and is one second less before throttling when both sites are gone. There is no knee.
A quarter stays the default: it covers a restart or a reroute of 20 s, and leaves a minute for the worse case, in which frames are lost for certain and not only at risk. It is `pin_share` in the cluster file.

In a long outage pins hardly matter. Two hours dark leave 172,800 frames of this tenth at one site, and about 530 of them are saved. Only a larger buffer changes that.
Over half, a buffer with its pins full counts as crowded for the whole outage, and all its first copies wait at the gate.
