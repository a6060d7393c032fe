# The tape is asked once, and for several runs at a time

## The problem

With [the proof from tape](a-copy-goes-on-proof.md), `TestThirtyRunsPassThroughStoresThatHoldFive` evicted a run every 7.6 s, and ended one every 6 s. It had been eased with `trust_tape`.

Its stand-in moves each file to tape at once, and stages one in 1.5 s. A chore looks again after 1 s and after 2 s more, so a staging takes about 3.5 s. Each run had three: one for the reading after the copy, one for the manifest, and one for the bundles. The last two came one after the other, and no other run was asked for meanwhile.
We had guessed that staging twice set the pace. It did not, since copies overlap. Only the proofs took turns.

## The changes

Each row is one play on three busy cores, with a stand-in that drops a file from its disk once it is released.

| | A run is evicted every | Stagings of a bundle | The test |
|---|---|---|---|
| Before | 7.6 s | 2 | Fails |
| Four runs may await the tape at once | 6 s, which is the detector's pace | 2 | Passes in 307 s |
| Also, a first reading from tape counts | 6 s | 1 | Passes in 304 s |

The first change is the mend. A real tape's delay is hours, so runs that take turns fall behind however many drives it has. Four is the bound that the scrub already had. A newer run may now be proven, and so evicted, before an older one.

The second halves the tape's work at an archive that drops files at once, and leaves more of the stores' room for faults. It counts only if every file of the stream was seen to be only on tape before it was read, in that same job, and if the archive says afterwards that all are on tape. It was not played by itself.

## An unavailable file passed for one on tape (bug 6440)

We found this while writing the second change. A file counted as having left the disk if its locality was anything but `DISK` or `DISK_AND_TAPE`. An archive whose disk server is down says `UNAVAILABLE`. Once that was back, a reading from its disk counted as the tape's, and the frames could be evicted.
Only `TAPE` counts now. `TestAFileThatWasUnavailableHasNotComeFromTape` fails without that.

## Why Corbel stopped when Ridgeway was full

We had written that Corbel could not read a result, because Ridgeway's full stores took no backup of the ledger. That was wrong. A keeper offers its backup to the stores of both sites, its own first, and the error named only the last that it asked. It now says that none took it.
`TestASiteProcessesAndArchivesWhileTheOtherIsFull` has Corbel commit, show and archive a run and its outputs while Ridgeway's disks have no byte free. It passed with no change.

We played the failure again, with a tape that never gives a run back. Ridgeway filled during run 5. Corbel went on archiving and evicting until run 8, since buffers pinned those runs' frames, which made them `saved`. From run 9 on the pins had run out, and frames were only `held`. A site archives only saved frames, so Corbel filled too, and then no store had room for a backup.
That is what a long outage does as well: one site's stores bound how long the other may take nothing. Archiving held frames would lift that bound. The catalog would then need a state for a frame that is on one tape and is not saved, and we did not build that.

## Two suspicions

**Two calibrations of a soak had read other bytes than the prompt outputs.** A task is given a redo's output in the place of one that is out of reach, and the first is served again once its site is back. `TestOutputsAtASilentSiteAreMadeAgainWithoutIt` now plays just that. The task has read the redo's bytes, and its provenance names the redo as a possible input. The soak itself was not played again.

**`storage.stage` does not allow reading here.** Version 1.3 of WLCG's token profile says that it must not, whatever version a token claims. Only earlier editions had it include reading.
