# One request for many frames

**The problem.** A frame of 4 kB paid for a whole request, its wake-ups and most of a sync. Python and C++ had a thread for each of 16 frames on their way, and sent a few hundred a second.

**What won.** `POST .../frames` carries up to 256 frames of one stream. The buffer turns each into the PUT that it stands for, and runs them at once through the same code, so there is no second set of rules.
They share syncs because the disk groups whatever waits. That does not promise exactly one sync a batch, and syncs were not counted.

- **Go** batches below its rules. Each frame keeps its own delivery, and only the request is shared. A frame joins a batch if two requests are under way, and the batch leaves when one ends, or after 10 ms. Without that limit, a hung buffer would have doubled the time to fail over.
- **Python and C++** batch above theirs, since a thread for each frame is the cost. A batch is one quick offer that can record no loss. A frame that it does not settle returns to the front of the queue, and goes alone.

## Figures

Each run sends 10,000 frames of 4,000 bytes through a pipe to a new `butterfly up`, and includes the sender's start and its flush. Sender and cluster shared three cores of a machine whose load was 100 to 200, so trust the ratios and not the rates.
Go sends from 256 goroutines. "Old" is 7aa3e53d. The new cluster has other changes too, so the gain of batches alone is between the last two rows of each sender. Figures are the median (worst) of three alternating runs.

| Sender | | Frames a second | Sender's CPU, ms a frame | Buffers' CPU, ms a frame |
|---|---|---|---|---|
| The command | Old, old cluster | 554 (255) | 0.47 (0.65) | 1.27 (1.87) |
| The command | Old, new cluster | 708 (323) | 0.47 (0.65) | 1.12 (1.61) |
| The command | **New** | 2,496 (1,574) | 0.13 (0.14) | 0.31 (0.37) |
| Go | Old, old cluster | 1,406 (1,179) | 0.30 (0.35) | 0.53 (0.58) |
| Go | Old, new cluster | 1,833 (1,362) | 0.30 (0.34) | 0.47 (0.53) |
| Go | **New** | 2,675 (2,028) | 0.10 (0.12) | 0.30 (0.34) |
| Python | Old, old cluster | 336 (221) | 1.84 (2.35) | 1.92 (2.42) |
| Python | Old, new cluster | 318 (270) | 1.95 (2.32) | 1.93 (2.28) |
| Python | **New** | 2,824 (2,672) | 0.14 (0.15) | 0.26 (0.26) |
| C++ | Old, old cluster | 687 (564) | 0.67 (0.71) | 1.14 (1.25) |
| C++ | Old, new cluster | 706 (403) | 0.71 (0.81) | 1.14 (1.41) |
| C++ | **New** | 2,605 (1,896) | 0.07 (0.08) | 0.32 (0.32) |

Frames of 50 MB take the same path as before. These are ten frames a run, to the new cluster. The differences go both ways, and runs this short would hide a change of a tenth or two.

| Sender | Frames a second, old | New | Sender's CPU, ms a frame, old | New |
|---|---|---|---|---|
| The command | 5.1 (4.9) | 5.2 (4.6) | 110 (129) | 124 (127) |
| Go | 5.3 (5.1) | 5.3 (4.1) | 124 (127) | 125 (129) |
| Python | 3.5 (3.2) | 3.7 (3.6) | 204 (223) | 195 (197) |
| C++ | 4.4 (4.2) | 4.7 (4.3) | 183 (196) | 181 (187) |

The new senders include two mends that were not timed apart. Go looked at every kept frame for each new one once it kept 4,096, and Python copied its list of timed frames for each.

## Wrong guesses

- **That one flag could say that uploads are quick.** A quick standby's answer then let a whole backlog go to the slow buffer in one request. `test_a_slow_buffer_holds_up_no_stream` showed a wait of 10 s, for a limit of 7. A batch now goes only to the buffer that was quick, and only if it is that buffer's turn. The wait is 3.2 s.
- **That every file should keep its name.** The files that `salvage` writes are named by number, and would have conflicted with their own frames. Such a name is left out, and `.NAME.attributes` gives the original attributes.

## Not built

- **A batch across streams.** A sender has one stream, and a token may be scoped to one. So many slow streams, such as 2,000 at five frames a second, gain nothing here. The drill's detector batches only where it uses the Go sender and a stream's frames overlap.
- **A long-lived stream of frames and answers.** It would spare a batch the wait for its slowest frame, but needs its own rules for silence and resumption in three languages.

`butterfly-lab bench` now keeps 512 small frames in flight where it kept 8, and its floor still keeps 8. Its figures for frames of up to 256 KiB cannot be compared with earlier ones.
