# Bug 943: preemption committed short outputs as ok

**How it showed.** Physics frameworks catch SIGTERM, close their output and exit 0. Slurm signals a job's deepest processes first. In one play, 11 of 120 such outputs were stored before the worker heard.

**Mend.** The success of a program that catches a signal of preemption is held for 1.1 s, after its output is stored. It counts only if the worker has had no such signal since the process started.
The worker reports the attempt as `Held`, and the keeper gives its slots to the next task. A keeper ends an attempt that stays held, so that the word cannot be used to keep leases.
With the worker told 950 ms after its programs, 0 of 8 outputs were short.

**Which programs catch one.** `/proc/PID/status` shows handlers, but gives no notice. The worker looks at all of a program's processes now and then, and at the first once more before it reaps it.

| Obstacle | What was done |
|---|---|
| Python removes its handlers as it exits, so the last look is not enough | Looks come every 5 ms at first. A handler that was seen once counts for the whole build. After a build's first success, they come an eighth as often |
| Go's runtime catches every signal, so every Go program would wait | Package `program` gives these signals their default action before `main`. A later `signal.Notify` shows as a handler. A Go program that does not use the package waits |
| The sandbox's launcher is a Go program too | A mask of all signals counts only if it is the last that was seen of its process |
| A plain shell was held once under the race detector. By reading, a look had caught the launcher half way through installing its handlers | A running process whose handlers are all the signals up to some number is passed over |
| Shells and Python always catch SIGINT, and bash blocks SIGTERM around a fork. A plain Python program behind pyenv's shim was held in our test | Those signs are ignored in Python, and in a process that catches SIGCHLD |

**Only reasoned about.** To hold every success is exact, but adds a second to a result that takes 350 ms. `ptrace` sees each signal, but is often forbidden, and keeps debuggers out.

**A wrong guess.** We expected `scancel --full --signal=USR1` to reach the programs. In Slurm 22.05 no task began again after it. It seems to signal only the batch script's process group, and programs have their own.

**Tests.** `TestWhichProgramsMayHideAStop`, `TestASuccessIsHandedBackIfTheWorkerGetsASignalAfterIt`, `TestAHeldAttemptFreesItsSlotAndGivesNoResultYet`, and `TestSlurmsSignalsCutNoOutputShort` with the real Slurm.
None was run against the old code: three use new names, and the last is a race there.

**Bug 1086.** A shell that hid its child's death, as in `reco | cat`, was not held: a tester got 2 of 4 outputs empty by signalling its processes 5 ms apart. Two rules mend that.

- A signal at the worker now voids every task that was running, whatever its program seems to catch. That costs no wait, but a warning that goes to the worker alone repeats them needlessly.
- The worker keeps a pidfd for each process that a look finds. Since Linux 6.15 that gives the status of a process that another has reaped. A death by one of the signals holds the success. So does one of unknown cause, so on older kernels every wrapper waits.

`TestAnOutputThatASignalCutShortInAPipelineIsMadeAgain` and `TestAShellThatHidesAChildsDeathIsHeld` failed first. No older kernel was tried.
We also weighed a sentinel process, which is signalled no sooner than the worker, and starting programs with SIGINT ignored, which would hang a script that stops a helper with it.

**Left by that mend.** Each of these needs a worker that hears only after the output has been stored and reported: Python that catches only `KeyboardInterrupt`, and a handler or a killed child that lived only between two looks.
To hold every success would end them all, by one condition less in `hold`, but programs that catch nothing are not to wait. A signal that never reaches the worker cannot be known of.

## The end of 1086: events in place of looks

Looks at `/proc` could never be exact, and they were dear. The worker now traces a program's processes with `ptrace`, so it sees every signal that any of them gets, however brief its life. A seccomp filter also stops them at each `sigaction` and `sigwait` for those signals.
The table of obstacles above is gone with the looks, and so are the pidfds. A program that cannot be watched is always held.

**A first version gave wrong answers (bug 1520).** It used seccomp's listener in place of `ptrace`. A call that waits for a listener fails with EINTR if a handler without `SA_RESTART` runs meanwhile. We knew, and took it for too rare to matter.
Within minutes a tester had dash miss 18 of 600 files, and Python with a timer 39 of 20,000, all `ok`. A tracer's stop cannot be interrupted. `TestAProgramWorksAsIfItWereNotWatched` has both cases.

Tracing has one such effect of its own: an ignored SIGCHLD wakes its process, and can cut a long `write` short. A tester found five more such calls (bug 1580). The worker sees it in the registers. It lets `epoll_wait` start again, and otherwise repeats the task. After three in a row, the build is no longer watched.
A thread that calls `exec` takes its leader's number, and Linux lets it go on only once that stop has really been waited for. We had only peeked, and such a program hung (bug 1581).

`TestAPythonProgramThatCatchesKeyboardInterruptIsHeld` was expected to fail, and passes. `TestAShellThatHidesAChildsDeathIsHeld` has three more cases, with no `sleep`.
The case "a blocked signal" of `TestWhichProgramsMayHideAStop` now also asks for the signal: a program that only blocks it cannot be cut short by it.

**A handler alone no longer holds a result.** The benchmark's program catches SIGTERM, as ROOT does, and a lone frame took 1,122 ms in place of 70. A tracer sees each signal before its handler runs, so that wait proved nothing.
It stays where the tracer is blind: for `sigwait` and `signalfd`, and for a program with a handler that connects to another process, which may be doing its work. Five cases of `TestWhichProgramsMayHideAStop` now also get their signal, and four are new.

## Which results wait, and which programs are watched

This is the detail behind [docs/programs.md](../../docs/programs.md).

The task lasts until every process has closed the output, and standard input and standard error stay open for that long. What is left of its process group is then killed.
A process for which the program did not wait, as after `&` or `setsid`, fails the task if it has failed by then, unless it was seen to write only to standard error or `/dev/null`. A shell hides the failure of a pipeline's earlier stages, so use `set -o pipefail`; `butterfly init` warns of a command that lacks it.
**A program that was told to stop has not succeeded**, even if it exits with status 0. When a worker gets SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2 or SIGXCPU, its running tasks are done again.
It may hear later than its programs. So a result comes a second later if any of the program's processes has had one of those signals, or takes them with `sigwait`. So it does if the program may be a relay, as `srun` and `docker` are: it has a handler, and connects to another process. The slot goes on to the next task, and other programs do not wait.
**The worker watches a program's processes** for this, as a debugger would. That takes Linux 5.3, and a machine may forbid it. A program that is 32-bit, runs under `strace`, or is `unconfined` and needs a setuid helper, is started again unwatched. `gdb` cannot attach to a watched one.
Every result of an unwatched program comes a second later. All of its `dir` is copied, and above that it finds only the paths that its command names.

**Bug 1500.** Handlers were noted by thread, so a Go program that removed one from another thread was held for no reason. They are now noted by process.

**Not explained.** One saturated play of ten-thousand-frames.yaml, with a profiler built into every process, repeated 3,923 tasks as disturbed. A Go program that got SIGURG thousands of times a second did not show it. A worker with no descriptor left would have done that, and no longer does. The log now gives the cause.
