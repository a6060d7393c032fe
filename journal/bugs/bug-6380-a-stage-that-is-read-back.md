# Bug 6380 (open in part): a failed stage in a pipeline that is read back

**How it showed.** `n=$(zcat | wc -l)` gave 0 for a damaged frame, as `ok`. The worker passed over a failed stage whose pipeline the program reads back, unless its command named one of the task's files. ROOT and setup scripts ask about the machine with such pipelines, and expect some to fail.

**Mend.** A stage also counts if it may have read its standard input.

| Its standard input | It counts |
|---|---|
| Another stage's output, or a file after `<` | Always |
| An inherited file, such as the frame | If the offset has moved during its life |
| An inherited pipe | If it has started a program. A pipe does not show who has read it, so this refuses and does not guess. `</dev/null` declares a question |

ROOT's failing stage is a compiler that is not installed, which starts no program. So ROOT still runs behind a pipe. The cost is two looks in `/proc` at each fork of a program that is started for one task. `TestAFailedStageThatHasReadTheFrameFailsItsTask` has the cases.

| Rejected | Why |
|---|---|
| Every failed stage counts | It refuses ROOT on a machine with no compiler, and nobody can add `\|\| true` to ROOT |
| A stage counts unless its standard error is redirected | `$(zcat 2>/dev/null \| wc -l)` would pass, and `$(which tool \| head -1)` in a setup script would fail |
| A stage counts once any process has read the frame | `cat >frame; root ...` would fail |
| The frame's access time | It depends on how the disk is mounted, and covers no file that is made from the frame |

## What is left

A first stage that reads no standard input, and names no file of the task, still fails unnoticed. There are two kinds.

- **Its data comes from elsewhere,** as in `$(zcat /data/calib.gz | wc -l)`. We propose this as a limit. `$(cat /etc/redhat-release | cut -d' ' -f1)` in a setup script makes the same calls with the same results, and is meant to fail on Debian. Only what the program does with the answer differs, and that happens in its memory. To refuse one is to refuse the other, in a script that its user cannot edit. To wait shows nothing more, since the stage has ended.
- **It opens one of the task's files by a name of its own,** as a tool that reads `$BUTTERFLY_INPUT` does. That is no limit: the worker could stop each such stage at every system call, until it opens one. That would bring back the tracing of paths, at some 30 µs a stop, and was not built. `TestAFailedStageThatOpensTheFrameItselfFailsItsTask` is expected to fail.

`script` fails both kinds in its own lines.
