# Measuring links and waits before rebuilding them

The catch-up ratio flattered any run whose detector stopped early, the worst wait mixed Butterfly's own delay with work that a fault had destroyed, and the rig's connections were
far faster, for a frame's size, than real ones. So the drill gained `link_use`, `own_wait_s`, `wan.window` and `slow_cpu`. Every figure here is from one run, on a 32-core machine that was
shared with other work, at load averages of 20 to over 70.

## A window for each connection
| Option | Outcome |
|---|---|
| Socket limits by sysctl, or a window on the route | Not built. A socket can ask for more, and a sysctl would slow traffic inside a location too |
| A queue for each flow in the packet mover | Not built. The sender would fill it, and see a round trip that the path does not have |
| **Lower the receive window in each TCP segment** | One connection carried 1.83 MB/s with 100 kB and 50 ms, slow start included, where 2.0 is the bound. 36 of them got 99.95% of a 36 MB/s link |

**Goodput read 108% of the cap, for the second time** ([the first](drill-rig.md)). It was counted as delivered segments times the largest segment, and a connection at its window sends short ones. With a 30 kB window it read 122%.
That would have made every `link_use` 8% too low in slow-connections.yaml. It now counts acknowledged bytes, and a test holds it under the cap. Without a window it reads 99.6% to 100% in 9,000-byte packets.

## When did an output arrive?
Catalogs say when a frame reaches a site, but not an output. Asking for each owed output until it is there would add thousands of requests to the catch-up that is being measured (not built).
`link_use` therefore takes an output to have come once the site lists its frame and its result. That can flatter by at most the outputs' share, so the report also gives the figure for frames alone.

Two limits showed in the first plays. Random scenario 21 read 1.02 over 28 s, probably from frames that had crossed the link while their disks hung (not traced). bad-disks.yaml read 0.51, and
some of that is the measure's doing: frames that cross a second time to replace one store or disk are not counted, since a client cannot tell them from those of a store that merely came back.

## The links as they are
Both scenarios kept every promise and expectation, which we had not expected.

| | slow-connections.yaml | starved.yaml |
|---|---|---|
| Added wait: p50, p99, worst | 3.45, 9.19, 13.5 s | 0.69, 15.3, 21.3 s |
| Own wait, worst | 12.6 s | 21.3 s |
| Catch-up; the link allows | 139 s; 61 s | 6.1 s; uncapped |
| Link use; by frames alone | **0.71**; 0.69 | |
| Live transit p99 during the catch-up | **128 s** | 0.36 s |
| WAN bytes for each byte | 2.08 | 2.75 |
| Attempts for each result | 1.004 | 1.001 |

In slow-connections.yaml both sites were falling behind before the first fault, and Corbel's debt was still over a gigabyte when the detector stopped. The rig is not to blame: with the same settings plain TCP
and synced writes carried 0.99 of both links at once, beside the readout's own writes (`TestMachineCarriesScenario`, 8 s).

## A core for each route
One thread moved every packet, and the kernel runs both hosts' TCP inside its writes. So with big-frames.yaml the rig was the limit, and a link use of 0.41 said little. Each pair of locations now has
a TUN device and a thread for each direction. They share the one model under a lock, which they take once a batch, so all that enters a site still shares one queue.

Plain TCP into both sites at once, as a share of the 224 MB/s that each link can carry (`TestMachineCarriesScenario`, from 3 s to 11 s, three runs on an idle machine):

| The mover | Each link | CPU seconds a run |
|---|---|---|
| One thread | 0.57 to 0.68 | 29 |
| A thread for each route | 0.968 to 0.981 | 43 |

From 3 s to 9 s it is 0.994 and 0.995 (one run, on a busy machine). So the rest is probably the sender's: after ten seconds BBR all but stops for 200 ms, to measure the round trip.

## Link use when both sites owe
It was the lower of the two sites' figures. In site-dark.yaml a moment's debt at the healthy site made that 0.67, while the returning site used 0.96 of its link for minutes. Bytes and times are now added over both.
The case "the lower of two" in `TestLinkUse` became "two sites owe", with the same history and the new sum.

## The drills' figures before the scheduler was replaced

From `butterfly-lab drill`, with links of about 1.5 times the data rate, 25 ms each way and 0.1% loss. No promise was broken. Each is a single run, with four drills at a time on 32 cores, from before the scheduler of copies was replaced.

| | steady | corbel-sag | site-dark | slow-connections | odd-links |
|---|---|---|---|---|---|
| Added wait, from a frame's close to its result, less its own work: median (worst) | 0.77 s (2.1) | 0.80 s (2.4) | 0.88 s (4.4) | 1.0 s (5.7) | 1.3 s (7.5) |
| Catch-up, over what the link allows | | 1.21 | 1.12 | 1.23 | 1.32 |
| Link use while catching up; the aim is 0.95 to 0.97 | | 1.01 | **0.93** | 0.97 | 0.95 |
| Live transit p99 while catching up; the aim is 2.5 s | | 1.7 s | 1.9 s | 2.5 s | **7.9 s** |
| WAN bytes for each byte | 2.10 | 2.10 | 2.13 | 2.08 | 2.08 |
