# A review of declared programs

A tester who had written none of it followed [the manual](../docs/programs.md) with real programs, through `butterfly try` and on running clusters.

## What broke

| Bug | What was seen | Now |
|---|---|---|
| 6221 | `up -- sh -c 'cat >tmp.dat; cat tmp.dat'` linked the `tmp.dat` of a trial by hand. The write failed, and every frame's `ok` output was the trial's | Mended: `up` copies small files that are not code. One above 100 MB is still linked |
| 6223 | An unchecked `fseek(stdout, -8, SEEK_CUR)` put a header at the end of an `ok` output. 8af883bb gave the right bytes | Mended: the task fails |
| [6220](bugs/bug-6220-up-releases-an-old-program.md) | `up -- ./reco` after an upgrade gives other bytes under the same `program_id` | Open |
| [6222](bugs/bug-6222-process-substitution.md) | A failed `<(reco)` is `ok` on some runs | Open |
| [6224](bugs/bug-6224-a-failed-seek-goes-unnoticed.md) | A seek through a second opening, and `ftell`, fail in silence | Open |

The manual said that `script` checks every status in its own lines. `reco && gzip`, `echo "$(reco)"` and `x=$(reco; tidy)` were all `ok` with half an output, as bash has it. The manual now lists them.

These are loud, and were left:

- `cmp`, `diff` and `xargs grep` fail a task as an earlier stage, even where the program reads that status by `PIPESTATUS` or `Popen.wait`. So does a job whose failure `wait $! || fallback` handles. The message has the cure for a shell only.
- `numpy.save(sys.stdout.buffer, …)` fails, as it does into any pipe.
- ROOT exits 129 on a segmentation fault, which is reported as a signal of preemption.
- A shared Python task that uses the script's `ProcessPoolExecutor` hangs, where it should fail.

## What held

| Attack | Outcome |
|---|---|
| The manual's plain, ROOT, resident and shared examples; ACLiC, `RDataFrame` with threads, `thisroot.sh` | Each gave its output. A macro that crashed or threw was failed |
| 38 programs, each through `try` and on six frames in a cluster: the two protocols' examples, and Go, PyROOT, numpy, pools, shared memory and subprocesses in each convention | 37 gave the right bytes both ways. The other is the executor above |
| Failed stages under `sh`, `timeout`, `xargs`, `tee` and `os.system`; failed jobs | Each failed its task. `head`, `grep`, `tar`, `find` and killed monitors passed |
| `up` with `sha256sum` from `/`, `./reco`, and `python3 reco.py` with a sibling module, as root and as `nobody` | Right outputs, also when resumed from another directory |
| An upgrade from 8af883bb with an optional `../calib`, workers that have their own file, and a kill of every node | Held until the file was applied, and then the old bytes |
| `memory` behind a shell; a load of 6 s under `timeout: 3s`; `--idle-exit 4s` with tasks of 7 s; bugs 2104, 2105 and 5012 | All as documented |
| A replaced build on four of six workers; a rollback with one straggler | The pass waited and said why. It finished once the straggler had stopped |
| 22 scripts of earlier bugs | 19 hold, one of them once it read the manual's new page. Three now fail loudly, as intended: `..`, no `dir`, and shared generators |

Not tried: Apptainer, CVMFS, Slurm, and a machine without user namespaces.
