# A tester attacks the rules for slow machines

A tester who wrote none of [the late buffer](slow-machines.md), [slow stores](slow-stores.md), [slow workers](slow-workers.md) or [exposed frames](exposed-frames.md) played short drills against them.
Each had four streams, 4 MB/s, buffers of 15 s and three stores a site, and ran for 40 to 50 s. Each figure is one play on three cores of a very busy machine. None of these eight had a control.

## What held

No frame was refused or lost, and the judge found every promise kept.

| Drill | Live transit, p99 | Worst wait for a result |
|---|---|---|
| The readout at 1.25 times the rate, and the sites cut from each other for 35 s | 38 s | 6.9 s |
| The same for 30 s, and a store is wiped meanwhile | 40 s | 8.3 s |
| The readout at 1.25, and Ridgeway is destroyed 0.7 s after frames close | 6.2 s | 7.1 s |
| The readout at 1.25, one store's disk at 300 kB/s, and another's network at 400 kB/s | **19 s** | **28 s** |
| Corbel is dark. Of five stores one has 600 kB/s, and another is wiped | 4.3 s | 12 s |
| One worker's network at 200 kB/s, and another worker on 0.02 cores | 0.7 s | **14 s** |
| One stream with nine tenths of the bytes, a buffer's network at 1.25, and Corbel dark for 15 s | 11 s | 12 s |
| Connections with 30 kB in flight, the sites cut from each other, and then Ridgeway destroyed | 0.9 s | 5.3 s |

The last drill never made its buffers late, so it says little of the new rules.

## What broke, or missed an aim

- [Bug 6300](bugs/bug-6300-a-far-readout.md): frames are refused at a round trip of 0.8 s. That is older than these rules.
- **A slow store behind a short uplink** filled half a buffer, and a result came within 2 s of the drill's deadline of 30 s. Seven of the eight results that took over 12 s were for frames of the first 18 s. This is the limit that slow-machines.md admits.
- **Behind a short uplink, sites that are cut from each other get next to no second copies.** In the first drill 139 MB were at one site, of 140 MB emitted during the cut, though the uplink had a quarter to spare. All reached both sites 16 s after the cut.
- The aim of 10 s for the worst wait was missed in four of the eight drills.
- The drill gives a keeper two seconds to end a run. With the readout 150 ms away that never suffices, and the judge reports promise 3, also at `8af883bb`. With `delay: 400ms`, the drill's founding times out.

## Not reached

Large frames, a buffer that is short of CPU, standbys, and a site that is destroyed while late buffers are cut from the other. How long frames stayed exposed was not measured.
