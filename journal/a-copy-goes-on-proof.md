# A copy goes only on proof

## The problem

Five open bugs let a copy go on somebody's word, and each earlier mend had assumed that the step may neither wait nor be refused.

| Bug | What was believed |
|---|---|
| [3123](bugs/bug-3123-tape-was-only-sampled.md) | That a tape had a bundle which was read from the archive's disk. A deletion, and stores over 90% full, read no tape at all |
| [3946](bugs/bug-3946-a-purge-ignored-the-scrub.md) | That an archive still had at the purge what it had a day before |
| [4003](bugs/bug-4003-rot-under-a-stored-checksum.md) | That a file with its old checksum had its old bytes |
| [3421](bugs/bug-3421-keepers-key-removes-outputs.md) | A keeper's record that the other site had evicted a frame |
| [3167](bugs/bug-3167-a-twin-away-until-the-purge.md) | That a store which was away had no copies under another origin |

A second reader found two more by reading. A store without the archive's `ca` took the keeper's (6001), and `retention.outputs` was empty, so that a checked deletion kept no output (6002).

Everything here was tried against stand-ins for the tape. No cost was measured at full size.

## The tape gives each run back

A stream's record has `FromTape`. A chore sets it once every bundle has been seen to be only on tape, and has been read since. Neither an eviction nor a purge goes on without it, unless the archive has `trust_tape`. `Generation` counts the times that bundles were replaced, so that no reading of an old file counts for a new one.

| Option | Verdict |
|---|---|
| Read the tape when the run is evicted, as before | A slow tape would first show at `evict_above`. The last 15% of stores that hold five runs is under one run, so no alarm could come days ahead |
| Read it early, and again at the eviction | The tape would need twice the detector's rate. An eviction now repeats only a reading that is older than `scrub_period` |
| Read it early, once | **Chosen.** The backlog shows from the first day |
| Take a bundle that stays on the archive's disk as proven, after some time | That is the bug, with a timer |
| Stage and release it, to push it off the disk | The API promises only to end a pin |
| Stop the wait once either site's tape has given it back | A site's copy would then count further than it was proven |

The price is that an archive whose disk never drops a file has nothing evicted to it. Our own stand-in was such an archive, and needed a small disk.

The alarm goes by a share of the stores: a quarter, not counting the newest run. An age would raise it for ever at a site whose archive has a large disk. A forecast of the net rate would need a day's memory in a keeper that may restart.

`sendUnreadAgain` went, with which full stores had avoided the tape.

## The purge

It repeats the deletion's check, with the same code. One keeper does that, since it reads all that is on the archives' disks, and tells the others in a memo why it failed. A loss that it finds goes on record, and is copied again.

The archive under the key `archive` has no records, so its tape is read during the grace, with the outcome in a memo. The first version went on reading after it had found a spoiled bundle. Its test hung: that bundle stayed pinned, and so never left the disk again. Releasing it showed a worse fault, since an operator's replacement could be read from disk in the place of the staged file. A loss now ends the reading until the run is deleted again.

A purge also waits while the run has `unknown` frames that its deletion did not see. Counting those that it saw would leave no way to give up a run whose bundles are damaged for good.

For 3167 it waits for each store that did not answer when the run settled, or for any silent store if the run never settled. The buffers' word for such a store went, since a buffer may have forgotten. Waiting for every silent store would need no memo, but among hundreds one is always silent. `--now --force` does not wait, because a site that is alone must be able to free its room.

The first version had a gap (6280), which a loaded machine found. A keeper writes that memo up to half a second after the run settles, and in between it waited for nobody. That was so too when another keeper had heard a returning store first, and had settled the run. A keeper now waits for every store until it has noted the run's twins itself. It also reads `Unheard` in the run's record, which outlasts its restart. The first guess had been a survey that failed. That was possible too, so a store that the purge waits for must now answer the survey itself, and a failed listing puts the purge off.

## The scrub

It reads runs back, the longest unread first, until it has read in one `scrub_period` as much as the site's stores hold. That needs no new setting, and bounds the cost however large the archive grows. So an archive a hundred times the stores' size is read once in a hundred periods.

## Witnesses

A drop with no copy at the other site needs one of that site's stores to say that its archive has confirmed the frame. That had been rejected because the witnesses may all have been replaced. Now a keeper has a store ask again whenever none remembers, and only for runs that the other site's stores still have. Having a store ask its archive at each drop was rejected: it needs the bundle's contents, which may be on tape.

**Still open in 3421:** a keeper's word discards a later pass's outputs, and replaces the ledger's backups. An admin's warrant for a discard would stop owners from getting their own room back, which is promised.

## Restores

Bundles that list lost frames need `--accept-lost`, unless the cluster took that run and counts as many frames as they have ([3121](bugs/bug-3121-a-late-frames-bundle-is-forgotten.md)).

## Failures that were never reported

| Bug | Cause | Mend |
|---|---|---|
| 5004 | A try that only waited reset the count of failures, and a tape that fails each request alternates the two | Only a file that moves resets it. A file that leaves the disk unread is a failure, and so is a restore that S3 accepts and forgets |
| 5005 | Coldness went by two class names | An object with any class is asked for one byte. One whose HEAD names no class is still taken to be warm |
| 5023 | Each try left another part in an archive that refuses DELETE | No new part until the last has gone. A keeper that restarts leaves one more |
| 5024 | Paths were signed as Go escapes them | The AWS library escapes them |
| 5025 | No checksum was sent | After a 400 the upload is repeated with Content-MD5, which [must be signed](bugs/bug-6940-an-unsigned-checksum.md). Always sending it would read every bundle twice |

## The proof is slower than the thirty runs

`TestThirtyRunsPassThroughStoresThatHoldFive` ends a run every 6 s, and its stores hold five. It failed under the new default, and we learned that only from the whole of `.ci/run`. Each row is one play on a busy machine.

| The tape's stand-in, which stages in 1.5 s | A run is evicted every | Outcome |
|---|---|---|
| As it was: a staged file never leaves its disk | never | Failed. The stores filled, as [the manual](../docs/archive.md#the-tape-must-give-each-run-back) says they do |
| It drops a file once that is released | 7.6 s | The stores filled near run 17, and we stopped the play |
| As it was, with `trust_tape` | 6 s, which is the detector's pace | Passed |

For a while the test set `trust_tape`, and so did not cover the default. [The tape is now asked once](the-tape-is-asked-once.md), and the test is back on the default.
