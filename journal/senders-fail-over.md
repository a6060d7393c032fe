# How senders fail over, and keep frames until they are copied

A sender knew one buffer. When that died, frames waited in memory or were given up, and those that it had acknowledged and not passed on were lost with its disk.
One play with four streams lost 116 frames in 30 s, and one acknowledged frame.

## Choices

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How to wait for the second copy | `until=copied&async=true` gives 202 at once, and one thread asks about all kept frames in one request | Holding the PUT open. Four connections over a 50 ms link would carry under 80 frames a second, and after a 202 only sending the bytes again would reveal a wipe |
| What if no buffer takes a frame | The answer of the stream's own buffer counts, so every error means what it did | Ranking all the answers. A full standby would then record a loss while the own buffer restarts |
| Slow or hung | A second of silence, and a limit that grows with each round | A fixed second, which never ends if all buffers are slow. Racing two uploads, which is much more code in three languages |
| Who sends kept frames again | The thread that asks. They stay forgettable, and never wait for room | Putting them back in the queue, which would hold the readout back in an outage of both sites |
| When C++ reports `durable` | At the 202, as before. The sender makes a copy | After the second copy. A readout with a fixed pool of memory would stop in an outage |
| How to learn a new map | Two headers on every answer | Polling, which needs another timer |

## Cost

Old is f8cda1f, and both sent from a pipe to the same cluster, alternately. The cluster and the sender shared three cores of a busy machine, so the wall times are mostly the cluster's.
The new times include the wait for the last second copy, for which the old senders did not wait. The old Python and Go senders are the blocking calls. All figures are seconds.

| Sender | Frames | Wall, old | Wall, new | Its CPU, old | Its CPU, new |
|---|---|---|---|---|---|
| `send` | 1,000 of 1 kB | 1.36, 1.30, 1.51 | 1.59, 1.58, 1.52 | 0.46, 0.49, 0.56 | 0.59, 0.64, 0.59 |
| `send` | 4 of 50 MB | 2.50, 2.28, 2.22 | 1.66, 1.88, 1.68 | 1.55, 1.53, 1.76 | 0.73, 0.75, 0.75 |
| C++ | 1,000 of 1 kB | 1.09, 1.04, 0.91 | 1.16, 1.48, 1.35 | 0.35, 0.33, 0.29 | 0.54, 0.66, 0.58 |
| C++ | 4 of 50 MB | 1.78, 1.31, 1.40 | 1.45, 1.57, 1.49 | 0.63, 0.62, 0.67 | 0.77, 0.80, 0.72 |
| Python | 1,000 of 1 kB | 5.89, 2.70, 3.77 | 3.89, 3.97, 4.21 | 2.25, 1.40, 1.88 | 2.72, 2.60, 2.73 |
| Python | 4 of 50 MB | 2.51, 2.09, 2.07 | 1.84, 1.96, 1.86 | 1.00, 0.97, 1.02 | 1.06, 1.08, 1.07 |
| Go | 1,000 of 1 kB | 1.57, 2.43, 2.09 | 2.32, 2.73, 2.66 | 0.35, 0.58, 0.53 | 0.66, 0.76, 0.71 |
| Go | 4 of 50 MB | 1.97, 1.63, 1.22 | 1.54, 1.63, 1.45 | 0.58, 0.50, 0.52 | 0.60, 0.68, 0.59 |

Tiny frames cost more: about 0.25 ms of CPU each in C++. We guessed at the questions and at needless wakings, and made both rarer. That took the excess only from 0.39 ms to 0.27 ms,
in runs of different lengths. The rest has not been profiled.

A sized buffer alone saved `send` about 11% of its CPU on twelve large frames. The table has that together with reading straight into the buffer, in place of through an `io.Pipe`.

## At full rate

The first play of cpp/tests/full_rate.py lost no frame, but missed its limit of 3 s, with 6.9 s. Three cores cannot run that cluster at 150 MB/s: with no fault at all,
the delay grew to 2.4 s within twelve frames with the old sender, and to 2.5 s with the new. docs/readout.md has a play with the workers and one site's stores down.
The script is unchanged, and has yet to be played on enough cores.

## What an independent tester found

| Bug | Seen | Mend |
|---|---|---|
| 1360 | The standby was a slow stream's buffer of 9 MB. While the own buffer restarted, it answered a frame of 10 MB with 413, and the sender gave up a frame that f8cda1f had delivered | It answers 507 if the sender has another buffer. That is one place, where ranking the answers would be three |
| 1362 | A run was deleted while no store took frames. Its buffer then called them `absent`, so the live sender brought all three back, with an alarm | The buffer remembers the checksums that it has discarded, until it restarts. Going by name would have a sender forget a later frame that was wiped |
| 1367 | A child of `multiprocessing` ended without a flush, with status 0 and none of its 20 frames sent. Such children skip `atexit` | The sender also has one of that module's finalizers. A child that is terminated, as a `Pool`'s are, must still flush |

What held: 606 frames from the C++, Python and command senders, six of them of 50 MB, were saved and got one result each. Each of three buffers was paused, restarted, wiped, and wiped again while both sites were out.
