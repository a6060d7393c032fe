# Bug 6380 (open in part): a failed stage in a pipeline that is read back

**How it showed.** `n=$(zcat | wc -l)` gave 0 for a damaged frame, as `ok`. The worker passed over a failed stage whose pipeline the program reads back, unless its command named one of the task's files. ROOT and setup scripts ask about the machine with such pipelines, and expect some to fail.

**Mend.** A stage also counts if it has read a file as its standard input.

| Its standard input | It counts |
|---|---|
| A file after `<` | If that is one of the task's or the program's |
| An inherited file, such as the frame | If the offset has moved during its life, or its command names `/dev/stdin` |
| A pipe | Only if it is inherited, and its command names `/dev/stdin` |

The cost is two looks in `/proc` at each fork of a program that is started for one task. `TestAFailedStageThatHasReadTheFrameFailsItsTask` has the cases.

| Rejected | Why |
|---|---|
| A stage counts if its input is any pipe, or any file after `<` (1aabbae0) | Bug 6780. Of 36 ordinary lines that had passed, 10 failed with the frame as a file, and 18 with `stdin: pipe`. Among them were `$(which tool \| head -1)` inside any `while read` loop that a pipe feeds, and a filter of `$PATH` whose last `[ -d $d ] && echo $d` is false |
| Every failed stage counts | It refuses ROOT on a machine with no compiler, and nobody can add `\|\| true` to ROOT |
| A stage counts unless its standard error is redirected | `$(zcat 2>/dev/null \| wc -l)` would pass, and `$(which tool \| head -1)` in a setup script would fail |
| A stage counts once any process has read the frame | `cat >frame; root ...` would fail |
| The frame's access time | It depends on how the disk is mounted, and covers no file that is made from the frame |

## What is left

A stage that neither reads nor names a file of the task still fails unnoticed. There are three kinds.

- **Its data comes from elsewhere,** as in `$(zcat /data/calib.gz | wc -l)`. We propose this as a limit. `$(cat /etc/redhat-release | cut -d' ' -f1)` in a setup script makes the same calls with the same results, and is meant to fail on Debian. Only what the program does with the answer differs, and that happens in its memory. To refuse one is to refuse the other, in a script that its user cannot edit. To wait shows nothing more, since the stage has ended.
- **It opens one of the task's files by a name of its own,** as a tool that reads `$BUTTERFLY_INPUT` does. That is no limit: the worker could stop each such stage at every system call, until it opens one. That would bring back the tracing of paths, at some 30 µs a stop, and was not built. `TestAFailedStageThatOpensTheFrameItselfFailsItsTask` is expected to fail.
- **The frame comes through a pipe,** as in `$(cat frame | zcat | wc -l)`, or with `stdin: pipe`. The first is no limit: the worker could follow which pipes a stage with data has written to. That was not built. `TestAFailedStageThatIsPipedTheFrameFailsItsTask` is expected to fail.

`script` fails all three kinds in its own lines.

**A second reader of the proposed limit** finds that it holds only as "no rule tells these apart in general". The two examples do not make the same calls: one file is absent, and the other is opened and found damaged, which a tracer could see. The argument needs a pair that is alike, such as `$(cat /data/calib | wc -l)` with its file absent, beside the one about `/etc/redhat-release`. With that pair it is sound. It does not cover a stage that fails after it has read its file, so that part stays a bug.
