# TCP with BBR, TCP with CUBIC, or QUIC

**Problem.** We first chose TCP with BBR on figures taken with 60,000-byte packets, which flatter every
sender. A real path may have 1,500, so forty times as many packets to lose. QUIC recovers from loss well, and
would need nothing of the kernel. Does the choice survive?

**How.** All three ran on the drill's WAN: 25 ms each way, 1,500-byte packets, a queue of 50 ms, random loss each
way. Each had 16 connections with TLS 1.3, one frame at a time on each. QUIC was quic-go 0.66, with full-sized
packets and 16 MiB windows. Frames were the scenarios': 12 streams of 0.3 to 3.9 MB on average, log-normal. Three
runs each, taking turns, 12 s measured after 4 s. **Every cell is the worst of its three.**

Frames closing once a second, 12 MB/s in all. Transit is in seconds; "behind" means that frames had still not
arrived 4 s after the last one closed.

| loss | link | BBR: p50, worst | CUBIC | QUIC |
|---|---|---|---|---|
| 0.1% | 18 MB/s | **0.56, 3.0** | 0.72, 6.3 | 0.64, 5.8 |
| 0.1% | uncapped | **0.15, 0.75** | 0.59, 1 of 144 behind | 0.39, 4.4 |
| 1% | 18 MB/s | **0.53, 2.4** | 92 of 144 behind | 8.7, 58 of 144 behind |
| 1% | uncapped | **0.27, 1.7** | 94 of 144 behind | 8.2, 58 of 144 behind |

Frames as fast as they are taken, as in backfill. Goodput is in MB/s. CPU is seconds a GB for both ends, and in
brackets with the WAN's mover, in whose thread the kernel does much of the receiving.

| loss | link | BBR: goodput, CPU | CUBIC | QUIC |
|---|---|---|---|---|
| 0.1% | 18 MB/s | **17.2**, 15 (44) | 16.2, 19 (42) | 16.4, 59 (75) |
| 0.1% | uncapped | **53.3**, 8 (25) | 16.9, 11 (28) | 14.2, 61 (75) |
| 1% | 18 MB/s | **17.3**, 11 (41) | 4.5, 30 (74) | 6.3, 101 (129) |
| 1% | uncapped | **45.3**, 6 (25) | 4.7, 23 (57) | 6.1, 117 (143) |

**Choice: TCP with BBR stays.** What decides is the congestion control, not the protocol. CUBIC, and quic-go's
Reno, read each random loss as a full link, so a connection gets about 1 MB/s at 0.1% and 0.3 or 0.4 at 1%. More
connections would raise the sum but not speed the largest frame, which is the one that calibration waits for.
QUIC also cost 1.7 to 6 times the CPU, the mover included.

**What it costs.** We depend on the kernel having BBR. Without it Butterfly gets the CUBIC column: enough, barely,
at 0.1% loss, and too slow at 1%. And on the capped link even BBR's worst frame took 3 s, though the link could carry
a whole second's frames in 0.7 s. We take that to be a large frame left with one connection's share, and did not trace it.

**Limits.**
- The machine's load average was 180 to 660 on 32 cores. In a first attempt that hit QUIC, which runs in user space, far harder
  than TCP (4 MB/s in one run, 12 in another). We dropped that attempt and gave each end a scheduling group of its own; runs then agreed.
- Compare the CPU figures only with each other. At such low rates in a VM, waking up is a large part of them.
- Uncapped BBR is bound by the mover's one core, so its lead there is understated.
- Not measured: QUIC with BBR (quic-go has none), QUIC's streams on one connection, loss in bursts, and how BBR treats others on a shared link.

The harness, both losers and every run's row are in `experiments/transport` at commit 9e7d794, and were removed after it.
To repeat: check that commit out and, as root in that directory, `go run . -loss 0.001`, then `-loss 0.01`.
