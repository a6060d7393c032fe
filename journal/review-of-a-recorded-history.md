# A review by recorded history

A tester recorded what senders, commands and plain HTTPS clients saw while nodes failed under load, and held each record to the promises. The checks are outside this repository, and know only the documents.
No frame was lost, and no wrong byte or second result was seen. One rule was broken by the product, which is the open bug 1366. The machine was overloaded throughout, and each seed was played once.

## The plays

| Check and seed | Build | Frames | Acts | Broken rules |
|---|---|---|---|---|
| History, 6267 | 2f0c968c | 1,151 | 8, with a dark site beside an emptied store, and a buffer that is dead for 70 s | Bug 1366, and the check's own faults below |
| Commands, 6271 | 2f0c968c | 2,768 | 7, with a rolling restart, an emptied site and a drain | None |
| History, 6261 | e9be11b8 | 1,484 | 12, with slow, paused and emptied buffers, wrong clocks and late frames | None |
| History, 6264 | e9be11b8 | 1,564 | 7, with parity, and old disks at the readout | None |
| History, 6263 | e9be11b8 | 880 | 4: a power cut, a store given up, a lost ledger, and a split site that is then emptied | None |

Only e9be11b8 has the buffer's new way of sending. No play had two parities, or a slow or lossy link.

## New rules

Each noticed a record that was falsified for it.

| Rule | Demand |
|---|---|
| Founding | No buffer, store or keeper is ready before `cluster create`. Given again, also during faults, the command founds nothing |
| Extents | The detector's statement succeeds, and so does its repeat. Another end gets 409. No task is told of a number outside. The older rule for streams now demands that frames widen a narrow extent, and that a wide one gives loss records |
| Unasked redo | A result that did without an `unknown` frame, which then came, is replaced in a `PASS-redo-N`. Only seed 6267 had cases, four of them |
| Purge | `--now` is refused while the archives refuse, and the run can then be undeleted. It succeeds when they answer |
| Directory | Each prompt task finds just the declared entries, and an unspoiled copy, although every task spoils its copy and leaves a scratch file |

A buffer that runs for 30 ms in each second tests the older rules for senders. The record does not show which buffer took a frame, so it does not prove that the stream was shared.

One demand changed: a stream that joins a run owes all its frames, unless it has an extent. Archived outputs are now compared with their results.

## Each broken rule

| Seen in seed 6267 | Cause |
|---|---|
| Six GETs of frames that were never sent got 503 beside a dead buffer | The product: bug 1366. Some were outside their stream's stated extent |
| The judge stopped at a bundle of outputs, and then called 25 members wrong | The check. Outputs are now archived by default, and their bundles number tasks, not frames |
| `run delete --now` had not ended after 70 s, beside an archive that answered 503 | The check's limit. Played alone, it was refused after 150 s, and nothing was purged. It prints nothing while it waits |
| The purge after that was refused | The check had undeleted the run, and had not deleted it again |

The first draft of the founding rule expected a repeated `cluster create` to succeed, since [commands.md](../docs/commands.md) says that every command can be run again. It exits 6, even straight after its own success, as [operations.md](../docs/installing.md) says.
The rule now demands that refusal. An installation script that is run twice must allow for it.

A purge was also refused when one archive had been emptied. One that was overtaken by an undeletion and a new deletion did not end the new grace.

## The scripts of earlier bugs

Those of 5001 to 5005, 5011, 5012, 5021, 5023 to 5025 and 5027 held, and 5001's on both builds. Bug 5028 held by hand, and 5006 has no script.
**Bug 5026 failed:** the store's unit does not wait for disks below `/data`. The installation's steps now give the option for `/etc/fstab`, and the units are unchanged.
The script only looks for that word. So we also gave such a line to `systemd-fstab-generator`, and `systemd-analyze verify` then ordered the store after its disk, which it did not without the option.

Of 80 older scripts, 67 were played, each on one of the two builds, and held. Four needed another step, and kept their demands:

| Bug | Step |
|---|---|
| 115 | `--force` with `--now`, since a store is silent |
| 509 | `cluster create`. The store now fails after that, because the founding needs every store |
| 2218 | `--pattern` |
| 2506 | The thread that ends the program starts in its setup, since a task now waits for its own threads |

Not played: 104, 111, 510, 511, 512, 946, 947, 961, 962, 965, 966, 2501 and 2502.
