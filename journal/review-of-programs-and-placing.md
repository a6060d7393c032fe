# Review of programs, placing and the verdict

A tester attacked [the last wrong outputs](the-last-wrong-outputs.md), [placing tasks](placing-tasks.md) and [the verdict](what-limits-the-cluster.md) on real processes. That took 59 small programs under `butterfly try`, among them ROOT, Java, Node, Perl and SQLite, and local clusters, two of which 8af883bb had made.

## What broke, and is mended

Each test failed without its mend.

| Bug | How it showed | Mend | Test |
|---|---|---|---|
| 6560 | `zip - FILE` failed every task, and had worked. It asks for the position, and then seeks to the -1 that it got | Before the first byte, only a seek forward counts | `TestASeekInTheOutputFailsTheTask` |
| 6561 | In plain bash, `paste <(zcat \| sort)` and `n=$(dd if=INPUT \| wc -l)` were `ok` although the first stage had failed | The pipe of `<(...)` is not one that is read back, and an option's value may name a file | `TestAFailedProcessSubstitutionFailsItsTask` |
| 6562 | After a script had gained an import, the same `up` line dropped the admin's `link: [gains]` and `timeout`, and outputs were `ok` with default gains. After a module had been deleted, the pass stalled on it | `up` adds to the declaration, and drops only deleted modules | `TestUpFollowsAScriptsImportsAndKeepsWhatAnAdminHasAdded` |
| 6563 | Beside a live program with `memory: 1GB`, a pass that needed 7.5 GB had no result on two idle workers of 8 GB, nor 25 s after the run's end. It was called running. Each keeper kept 1 GB on its only worker | Such a pass is relieved as a wide one is. The same play now finishes its 16 tasks within 23 s | `TestAPassThatNeedsAllOfAWorkersMemoryGetsResultsBesideTheLiveRun` |
| 6564 | `up -- root -l -b -q reco.C+` did not declare the macro, and stalled | A name may end in `+` | `TestUpDeclaresTheFilesThatItsArgumentsName` |
| 6565 | A module after a backslash in an `import` line was outside the build. That was found by reading, and seen in the test | Such lines are joined | `TestAModuleBesideAScriptNeverChangesUnderOneID` |
| 6566 | A failed `pwritev2` in the output, as by Python's `os.pwritev`, went unnoticed | The watch stops at it | `TestASeekInTheOutputFailsTheTask` |
| 6567 | With GPUs at one site only, a pass that waited for its turn was called stalled, since "no worker has so many". The other site's keeper said that | A keeper says so only if no other has a worker for the pass | `TestAPassThatWaitsForADeviceAtAnotherKeeperIsNotStalled` |

## Bug 6380 is open, and not a limit

`n=$(zcat | wc -l)` and `n=$(zcat <"$BUTTERFLY_INPUT" | wc -l)` in plain bash give 0 for a damaged frame, as `ok`. The proof says that the worker sees the same as for ROOT's questions about the machine. But this stage has read the frame, and those have not, so a rule could refuse the one and pass the others. The case is `TestAFailedStageThatHasReadTheFrameFailsItsTask`. `script` fails such a line.

## What now fails loudly, and had worked

These follow from the documented rules, and were left.

- `dd conv=sparse` seeks forward in its output, although it copes with a pipe.
- `n=$(diff a.cfg b.cfg | wc -l)`, on the program's own files, counts as a failed stage.
- So does `< <(grep none FILE | sort)` under `script`, and `< <(for ...; do [ -e $f ] && echo $f; done)`.
- `up -- python3 reco.py`, where that is a symbolic link into another directory, lacks the modules beside the real script.

If no other keeper can take the live run, a pass like that of bug 6563 still waits with no reason given, as a wide one does. That was read, and not played.

## Resident programs that take turns at devices

Four resident programs needed one, one, two and three of a worker's three devices, and that worker was killed once. No two processes ever had one device, and all 90 live frames had results, most within 6 s and a few after about 30 s. But the programs stop each other's idle processes at nearly every turn: there were 77 starts, for the live frames and about 40 other tasks. With a setup of a minute, such passes would mostly be loading. The machine was overloaded, and there was no control, so this has no number.

## What held

- On a directory of 8af883bb, `up -- sha256sum` gave the same output, and `up -- python3 reco.py` stayed held at two starts. A changed module made a new build, also with a space in the path.
- ROOT ran with `$BUTTERFLY_OUTPUT`, ACLiC and `hadd`. `tar`, `xz`, `zstd`, `cp` and Python's `zipfile` wrote to the pipe.
- Tasks that needed one and four of six devices never shared one. A pass that fitted no worker said so, with the sizes.
- Three processes of 200 MB and 1.5 s were reported as 612 MB and 4.58 s. An older release's results show no usage, and not zeros.
- A shared program with the Python library of 8af883bb loaded at `run start`, and its first frame did not wait.
- The verdict named nothing in 8 looks at an idle cluster and 13 at a sound one. It named a store that was stopped nine tenths of the time after 15 s, and no other machine, and cleared 33 s after the mend. Its `kind` for that is `store_network`, though the words are right.

The dashboard, real GPUs, zsh and the choice among builds were not tried.
