# A review of the tape's proof, of foundings, and of four mends

A tester who had written none of them attacked [the proof from tape](the-tape-is-asked-once.md) and [the refusals of a founding](three-refusals-of-a-founding.md). The nodes were real processes on one busy machine, built with `go build`, and the archive was `lab/archivetest`.

## What broke

| Bug | What was seen | Control | Outcome |
|---|---|---|---|
| 6500 | The archive called a run's bundles `LOST` in one answer, and had them on disk in the next. The site read them from disk, took that for the tape's reading, and evicted all 8 frames | With `UNAVAILABLE` or `DISK_AND_TAPE` in that answer, it evicted none | Mended: only a file that is on tape alone counts as having left the disk. `TestAFileThatWasCalledLostHasNotComeFromTape` |
| 6501 | `up` waited on a directory whose nodes had run and were never founded, until it was stopped after three minutes | It founds the same file with empty directories | [Mended](three-refusals-of-a-founding.md). `TestUpFoundsNodesThatHaveRunOrSaysWhyNot` |
| [6502](bugs/bug-6502-a-foreign-proc-hides-a-job.md) | A worker with another PID namespace's `/proc` committed half a file as a success | With its own `/proc` it did not | Open |

One refusal misleads. If a wipe renames the cluster and every node too, `init` finds no old certificate, and makes no `unused`. `cluster create` then asks for a new name, which the operator has just given. It refuses on the safe side, and was left as it is.

## What held

- Six runs went straight to a busy tape that spoiled the third, and Ridgeway's keeper was killed meanwhile. Five were evicted, and the first was recalled intact. The third was neither called archived nor evicted.
- A lost ledger was restored. A wipe under a new name refused a missed disk, and a cluster file with no secrets beside it, and then succeeded. The fixtures of `lab/upgrade` opened.
- Six cases of `lab/known`, the small benchmarks of `lab/load`, both wipes of `lab/verification` and the testbed's rehearsal founded their clusters.
- 6280: beside a silent store, a purge was refused after each of two restarts of all keepers, and succeeded once the store was back.
- 6302: six late frames of one task came singly and backwards, and the task was redone for each.
- 6290 was only read, and its test played. It was not attacked with new cases.

A newer run that its tape has given back is evicted while an older one awaits the tape. The manual allows that.

Not played: an installation on separate machines, `deploy/`, `examples/` and `benchmarks/peers`.
