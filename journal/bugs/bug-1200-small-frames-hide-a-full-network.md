# Bug 1200: small frames hid a store's full network

**Problem.** A store learns what its network has to spare by timing workers' reads and extra copies. It stopped the clock when its last write returned, and a socket's buffer takes 4 MB at once.
With smaller frames it never called itself busy, so a stream that was too much for its home stayed there for eight seconds, and the buffer filled. The gate was as blind: no read was ever late, and a transfer's slice ended before its bytes had left.

**Mend.** A transfer within the site lasts until the kernel has sent its last byte (`wire.AwaitSent`). That costs one system call if it has. Otherwise the socket's `TCP_NOTSENT_LOWAT` is 1 for that wait, so nothing polls.
The guess that an unused network is quick now weighs 8 KiB. At 256 KiB it outweighed frames of 100 kB.

We did not wait for the last acknowledgement, which the peer may delay by 40 ms. Nor did we set a low mark for the whole transfer, which would wake the sender more often for every large frame. Neither was measured.

| One play of each | Before | After |
|---|---|---|
| 40 seeds of `AnySchedule` with frames of 1 MB or less, and machines of 3 or 4 times the rate: late refusals; late results | 3; 3 | 0; 1 |
| 24 streams of 4 MB on 8 stores, machines of 1.8, skew 1, after 30 dark seconds: intake over the data rate; machines used | 0.68 to 1.08; 1.18 to 1.80 ([trial 15](../scheduler.md)) | 1.05 to 1.25; 1.80 |

Two of those seeds are kept as lab/sim/testdata/small_frames_*.json.

**A second cause.** Of 80 further such seeds, one still refused frames, and two had a late result. A trace showed idle stores that waited 20 s for credit, even for the buffer's oldest frame.
A store with a full network could always want 2 MiB, which with small frames is the site's whole window. Its copies had begun, and so came first. That floor is now the least window.
Of the four seeds that still failed, three then passed, and one is kept as a_full_store_holds_the_window.json. In two that had passed, the latest result went from 48 and 38 s to 32 and 29.

**A third.** The three kept schedules have little margin: a later change had one give a result a second past its 60. Extra copies took 15 to 25 s, and reads up to 16, where the network alone needs 1.3.
Each has one connection, and a copy on the link may have twelve. A store now opens no more than its own network can fill. Over six seeds of each schedule, the latest result went from 41 s to 37 in the mean, and from 60 to 52 at worst.

All 120 seeds were played again after the second mend, and before that of [bug 304](bug-304-a-full-buffer-drains-late.md). One refused a frame 0.03 s later than is allowed, and one gave a result 5 s late. Both have 100 kB frames on stores of about 150 kB/s, and passed afterwards.
Frames go first, so results on such full machines stay near their deadline.

**What failed.** We let backfill have no more of the window than a worker's read moves in 0.3 s, and then all ranks that are not urgent. In three seeds the latest result went from 48, 38 and 73 s to 53, 38 and 75, and then to 42, 66 and 77.

## More stores, and hot streams

One play each, after the second mend, with a fault of 30 s. None refused a frame. Intake and use are by site, over each ten seconds from 25 s after the fault to the end, 40 s later.

| Streams/stores; frames; skew; machines; fault | Intake over the data rate | Machines used | Fullest buffer |
|---|---|---|---|
| 24/16; 50 MB; 1; 1.8; dark | 1.01 to 1.17 | 1.80 | 43% |
| 24/32; 50 MB; 1; 1.8; dark | 1.04 to 1.22 | 1.76 to 1.80 | 64% |
| 24/32; 4 MB; 1; 1.8; the readout cut | 1.09 to 1.27 | 1.77 to 1.80 | 63% |
| 6/8; 50 MB; one stream has 90%; 2.2; dark | 1.05 to 1.41 | 1.88 to 2.20 | 45% |

With 32 stores, intake was only 0.55 to 0.8 at first, before any fault. The likely cause is that a store cannot measure its network until a worker has read from it, so frames leave it only once they are eight seconds old.
A few extra copies were still made in the last 40 s: 1, 9, 2 and 9.
