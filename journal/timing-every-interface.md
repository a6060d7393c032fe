# Timing every interface

**The problem.** Nothing timed the ways in which users send and read, and a tester found several that were many times slower than the cluster.
[`benchmarks/interfaces`](../benchmarks/interfaces/README.md) now times each, and checks every answer.

All figures are from three cores, which the cluster shared, of a machine whose disk was busy with other work. Rows that sync are very noisy.
"Before" is `16261beb`, and "after" is that commit with only these changes. They are medians (and the worst) of three, and the two series ran one after the other.

| Seconds | 540 files of 52 kB: before | after | One of 250 MB: before | after |
|---|---|---|---|---|
| uproot, `butterfly://` | 21.5 (24.7) | 5.9 (6.9) | 0.61 (0.64) | 0.49 (0.55) |
| fsspec, `get` of a directory | 6.6 (9.9) | 1.3 (1.3) | 1.09 (1.10) | 0.76 (5.79) |
| fsspec, `get` of a list | 2.1 (6.9) | 2.6 (3.9) | 1.03 (1.06) | 0.77 (2.63) |
| fsspec, `cat` | 1.3 (1.3) | 1.0 (1.2) | 0.70 (0.73) | 0.61 (0.66) |
| Python, `get` | 2.0 (2.8) | 2.2 (4.9) | 0.72 (0.75) | 0.57 (0.62) |
| Go, `Get` | 0.7 (1.3) | 0.8 (1.9) | 1.13 (1.20) | 0.66 (0.71) |
| `butterfly get` | 0.74 (1.21) | 0.36 (0.40) | 0.45 (0.46) | 0.68 (2.78) |
| `butterfly get --dir` | 2.8 (2.9) | 0.5 (0.6) | 0.70 (0.72) | 1.51 (2.08) |

The disk decided several of those cells, in both directions. An earlier single run had `get --dir` of the small files at 0.50 s before, so that is no gain. It had fsspec's `get` of a list at 4.6 s before and 1.3 s after.
So the large `get` was timed again in turn, four times each, with the cluster in memory:

| 250 MB | Before | After | The change |
|---|---|---|---|
| `get --dir` | 0.42 to 0.47 s | 0.31 to 0.36 s | Writes of 1 MiB beside the reading, each of which starts its writeback |
| `get`, into a pipe | 0.31 to 0.36 s | 0.31 to 0.35 s | The same, with no gain |
| Go's `Get` | 0.74 to 0.84 s | 0.37 to 0.41 s | One allocation of the known size |

No frame of 2 GB was timed.

## uproot

uproot makes a filesystem for each file, and asks it for about four ranges by path. Each range cost five requests: the result's verdict, and a HEAD and a GET at both keeper and store.

| Change, in single runs | 540 files |
|---|---|
| Before | 25.1 s |
| One opening for all ranges, which fetches the first MiB, the size and the checksum with one GET | 5.1 s |
| The verdict is asked for beside the bytes | 4.7 to 4.8 s, and 1 ms more CPU a file |
| From a local disk | 1.3 to 1.9 s |

**The aim of 3 s is missed.** A file takes three requests, and 0.9 ms of Python's CPU for each, most of it in urllib3 and `http.client`. The keeper needs nearly 2 ms more to confirm the verdict with other locations and the ledger.
The verdict could come with the redirect, which would save one request but lose the overlap. The rest needs requests that carry many files.

**Why it cannot be stale.** A cache with a short life was refused: a run can be deleted, or a pass put in doubt, at any moment. So only an open file remembers anything, and its later ranges name the checksum that it was opened with.
uproot never calls `open`, so the filesystem looks at who made it. The hook `_get_kwargs_from_urls` would be neater, but `url_to_fs` uses it too, for filesystems that live long. If uproot changes, the reads get slower and stay right.
uproot's filesystems also share which keepers have failed, or a dark site would cost its timeouts for every file. That was not timed.

## Small frames into a sender

Python's sender took 118 frames of 4 kB a second from ZeroMQ for the tester, and 718 for us. It has four on their way, so 118 a second means 34 ms for each, which is a busy disk's sync. The C++ sender and the command had the same limit.

**What lost.** We first let 16 small frames go at once at all times ([the patch](timing-every-interface.patch), on `16261beb`). Two cases of `test_sharing.py` failed, rightly: an upload that moves is never broken off, so 16 frames were stuck at a slow buffer in place of four, one for 39 s.
The window now widens only while frames are queuing and the last upload took under 150 ms. A buffer that turns slow in the middle of a backlog can still hold 16 frames, of 1 MiB together.

These are frames a second, for 400 of 4 kB, three times in turn. Each includes the start of its process. The cluster was in memory, and a proxy held the buffer's answers for 30 ms. Frames that had queued for two seconds could go round the proxy to a standby, which flatters "before".

| | Before | After | Without the proxy: before | after |
|---|---|---|---|---|
| Python | 141 to 144 | 263 to 273 | 409 to 436 | 403 to 459 |
| C++ | 166 to 176 | 369 to 373 | 906 to 1,143 | 1,087 to 1,313 |
| `butterfly send` | 89 | 380 to 388 | 1,555 to 1,793 | 1,270 to 1,994 |

Go's `Sender` has no window of its own. Python is next bound by its CPU, at 1 ms a frame.

## The dearer 4 kB frame

[It costs about 1 ms more](cost-of-the-mends.md) than at `8af883bb`, and this was not mended. To make, list and remove a directory takes 0.21 ms of CPU on ext4 and 0.03 ms on tmpfs, and each resident task now has one. So that explains about a fifth.
The directory cannot be renamed for the next task instead, since a late writer that has it open would then write into that task's.
