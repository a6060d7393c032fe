# Inputs and files

## The problem
A program got one frame on standard input, from the worker's heap, and its constants as at most 64 KiB of parameters. A time slice at Halcyon is 12 GB, and a calibration
can be a gigabyte. The calibration also has to reach both sites, and to outlive the run that made it, without a second way of replicating.
Only the chosen options were built. The others were argued away, and have no numbers.

## Inputs: scratch files
Standard input cannot be read out of order, and programs that nobody will rewrite take paths. A `memfd` has a path only in the process that inherits it, and a task may have
65,536 inputs. So each input is a file, verified as it is written, and an operator who wants shared memory points `$TMPDIR` at it.

With 24 frames of 50 MB in one task, and a file of 1 GB, the worker's memory peaked at 48 MB; an idle one has 35 MB.
One frame on standard input takes the same path as before. Over 800 frames of 1 MB, on a busy machine, the workers used 17.9, 22.7 and 19.2 ms of CPU a frame before, and 18.5, 19.5 and 17.4 after.

A whole slice was then tried on `butterfly up`: one group of 240 streams, with a frame of 50 MB each. The stores and the scratch directory were in a tmpfs, so this says nothing about disks or networks.
The program was `cksum`, and all 240 sums were right. The machine had 32 cores and a load of 45.

| Task | Its result came | Of that, the attempt | The worker's peak memory, from 37 MB |
|---|---|---|---|
| The slice, in the prompt pass | 10.7 s after its last frame closed | 10.4 s | 52 MB |
| The same, in a later pass | 11.7 s after the command | 11.2 s | 56 MB |
| A chained task over 1,200 small outputs | 0.6 s after the command | 0.2 s | not measured |

The 12 GB of scratch come on top of that memory. The attempt includes the fetching.

**A task that is too large for scratch is not refused when its pass begins.** Keepers are not told how much room a worker has, and workers come and go. A prompt pass also begins before any frame
has a size, and a chain before any output has. So the worker finds out, and a test checks that the pass stalls with that reason, commits no failure, and ends once there is room.

A worker that is killed leaves its directory behind. Each therefore holds a lock on its own, and at its start removes those that nobody has locked.

The command line takes variables such as `$BUTTERFLY_INPUT`, and not `{input}`. They need no quotes in YAML, and do not clash with a shell's `${input}`.
Only paths that the worker chose are put in. A parameter put into a `sh -c` line would let a physicist's token run any command.

## Files: where they live
| Option | Against it |
|---|---|
| Read the output where it is, and refuse to delete its run | 432 TB would be kept for one file, and an upload has no run |
| Keep some outputs when their run is purged | Deletion cannot be undone, and has had the worst faults. It should get no exceptions |
| Copy the file into each run that uses it | An upload has no run yet, and each run would send it over the link again |
| **Name it by its checksum, under a run number that nobody can use** | Nothing ever deletes it |

The name proves the bytes, so an upload needs no ledger, can be repeated, and cannot conflict. Catalogs, repair, scrubbing and permits treat a file as a series with one member.
Repair needed two rules, both because a site without the file can process nothing: it goes ahead of frames, and it is fetched again at once when its store is down, without the ten minutes' grace.

**When "at both sites" is checked.** A gate on every lease would stop a live run whenever the other site came back without the file. So it is checked once, by the request
that begins the pass, which goes on with two machines of one site if the other fails. After that a site asks only whether it has the file itself.
Uploading 1 GB to both sites took 6 s on one machine, with no keeper above 51 MB of memory.

## Standard error on success
A result takes 40 bytes in a pack, and a day with a site dark has 20 million. These are the bytes that the text adds to each, in a pack of 8,192:

| What is kept | Bytes |
|---|---|
| the same warning every time | 0.02 |
| one line with four numbers that vary | 11 |
| **such lines, up to 128 bytes** | **21** |
| such lines, up to 400 bytes, as for a failure | 77 |
| 128 random hexadecimal digits | 83 |

So a prompt program that chatters takes a dark day from 0.8 GB to 1.25 GB, which is over the 1 GB that [the ledger was sized for](one-result.md). The ledger has no quota, so that costs disk and memory, not results.

## Provenance
No list of inputs is stored. It follows from the pass's definition and the result's set of missing inputs, and the checksums are looked up when someone asks.
The price is that nobody knows whether a task read an output or its replacement.

## Wrong guesses
Scratch first went to `$TMPDIR` always. Every worker that a test or a drill killed then left a directory outside its cluster's, so a worker that has a `dir` now uses that.

The first test of a dead store passed without repair's rule for it. It killed the store and then began a pass, which made the copy itself.

## Left undone
- Files cannot be listed or deleted.
- A site has one copy of a file, so one store serves it to all of the site's workers when a pass begins.
- Nothing limits a task's bytes when its pass begins, only its inputs and slots. One that is too large for scratch is found out by trying.
- The simulation plays no pass with files. End-to-end tests cover a dark site, a dead store and a deleted run.

## The rules of files

This is the detail behind [docs/passes.md](../docs/passes.md).

If your token may not read it, the output is not ready, or the file does not exist, the command says why and begins nothing. `butterfly wait 41 --pass calibration` waits for it.
`RUN:PASS` and `last:PASS` also refuse an [incomplete](../docs/passes.md#missing-inputs) result, until it has a redo, which they then take. Keepers resolve both, so they work in every client, and with the detector's token. A path is taken as it is.
If the output is incomplete, or turns out so later, the pass says `file_incomplete`, and all its results are incomplete, as are those of later runs that rest on them. A redo of the output that gives the same bytes clears them.
Otherwise redo the pass too, which then gets the replacement. Until then the output's run is deleted only with `--force`, even if the pass's own run is deleted and can still be undeleted, or the pass was cancelled and has results. The mark outlasts that run's purge, after which a redo needs another file: `reprocess RUN NEW-PASS --redoes PASS --file NAME=PATH`. To use incomplete bytes on purpose, name `files/CHECKSUM`.

A site runs none of the pass's tasks until it has the file. A large one may take longer than the command's `--patience`; the copying goes on, so run the command again.
- **A file outlives runs.** When a pass first names an output, that is copied to `files/CHECKSUM`, which belongs to no run. The output's path then still works in `files` after its
  run is deleted, if any pass has named it. `files/CHECKSUM` always works; `pass show` has the checksum, and `butterfly file get` fetches it.
- **Each worker process fetches it once,** and keeps it until no task has used it for 30 minutes, or another needs its room.
- **A program cannot change it for others.** Tasks share the worker's copy, and should only read it. If it changes, all that was being made from it is thrown away and tried again.
  Each pass then gets its own copy on that worker, and a pass that changes that too has the file fetched for every task.
- **Files cannot be listed or deleted.** So a store refuses new ones, with 409, once files fill `file_share` of it (2%, or at most 10,000 files), or it is 95% full. Files that it has go on working.
  The share does not bind an admin's token, nor an output that a prompt pass names, so a physicist cannot keep the next run from its calibration. To make room for others, raise `file_share` and apply the file.
