# A frame's time in each stage

**Problem.** `butterfly where` said where a frame is, but not why it had been late. A result already has the frame's arrival, the attempt's length and the commit, so its two stages cost nothing. No machine kept any time for a copy.

| Option for a copy's times | Outcome |
|---|---|
| Keep them in the copy's record on disk | Not built. They would last, but every copy's record and every listing would grow, for a question that is asked of a few recent frames |
| Have keepers note when they first hear of each copy | Not built. Keepers hear of ranges, so this adds work for each frame at every keeper, and cannot tell a queue from a transfer |
| Trace only frames that are named beforehand | Not built. Nobody knows beforehand which frame will be late |
| **Each store keeps a ring of its last 8,192 frames** | Chosen. It sends nothing until a keeper asks |

`BenchmarkArrivals` gave 192, 169 and 163 ns to note a frame, and 30, 41 and 43 µs to search the full ring, on a busy machine. The times are asked for in a call of their own, and not in `stat`, which every download makes.

**What it does not show.** A sender's upload comes before the first stage. A fetch that failed counts as `queue`. A copy that has not arrived, or has been dropped, has no stages. A result's `wait` is one figure, since the ledger does not keep when its attempt began. With thousands of small frames a second, a store remembers only seconds.
