# Bug 6300: frames are refused when the readout's round trip is 0.8 s (open)

Mended in part: no frame is refused now, but some are late. See [a short uplink](../a-short-uplink.md#the-window).

**Who found it.** A tester, who wanted a buffer that is late although its uplink is ample. It is not new: `8af883bb` has it too.

**How it shows.** The readout is rerouted three seconds into a run of 4 MB/s. The links have 16 MB/s and lose nothing, and the buffers have 15 s. Each figure is one play on a busy machine.

| One way | Now | `8af883bb` |
|---|---|---|
| 150 ms | none refused; live p99 2.4 s | the same |
| 250 ms | none refused; 5.6 s | not played |
| 400 ms, for 24 s | **7 of 120 refused** | not played |
| 400 ms for good, in a run of 25 s | **11 of 100 refused** | 21 of 100 |
| 400 ms for good, with the sites cut from each other for 25 s | **66 of 180 refused** | 89 of 180 |

In the last row the buffers were still 44% full a minute after the run. The refused frames got a 503 and a loss record.

**Cause.** It was not traced. We infer that it is the site's window, which is 0.6 s of the best rate (`horizon` in `internal/link/window.go`). Over a longer round trip that window brings less than the rate that it was made from, so it shrinks.
The limit lies where that predicts. [Bug 3126](bug-3126-a-round-trip-of-seconds.md) is about fixed timeouts, and needs a round trip of several seconds.

**What might mend it.** The horizon could be at least twice the least round trip. That was not tried.

**Test.** `lab/known/overload/far-readout.yaml` is expected to fail.

## A relative, after a stall

At fcaa75c8, odd-links.yaml failed once, while the simulation shared its cores. Six seconds after Corbel's round trip had become 200 ms, the machine's disk stalled, and every PUT took 1.3 s. The next 25 frames were saved late, the first after 13.6 s.
The verdict named the buffers from then on. We infer that both had become late, and sent frames once, so that second copies had to cross the long route. That was not traced.
