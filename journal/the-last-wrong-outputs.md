# The last wrong outputs of programs

[The review of declared programs](review-of-declared-programs.md) left six known ways to commit a wrong output as `ok`. Each is now refused, is loud, or has a proof that it is a limit.

## `up` released an old program (6220)

`up -- ./reco` took the typed line for an admin's declaration, but a service file has that line too. Now `up` releases only a tool in `/bin` or `/usr/bin` with no arguments. Any other program stays held, and `up` prints what to add and run. A new directory has nothing to hold.

A new `program_id` was the other choice. It would show the change, but the outputs would still lack their calibration.

The mend had a relative. After the admin had added `link: [gains]` and applied it, the next `up -- ./reco` would have replaced that declaration with its own empty one, under the same ID. So `up` keeps the file's program if it has the same command and at least the same files.

## A module beside a script (913)

Python imports from the directory of the script's real file, so a link to one script leads to all its neighbours.

| How the script is reached | Now | Rejected |
|---|---|---|
| `up -- python3 reco.py` | `up` copies the script and the modules that it imports. One that `up` misses is an `ImportError` | To link and write a `build` list, in which a missed module would be silent |
| `link: [reco.py]` | Refused with the line to add, if other code lies beside it | To refuse every linked file of code, which also refuses a lone binary |
| `/opt/reco.py` in the command | The ID covers the modules that it imports from there | To refuse it, which breaks a common and sound file. To cover every `.py` there, with which an edit of `plot.py` stalls the live pass |

Behind an absolute path, a module whose name the script computes is still outside the ID. So is an installed package: both are what the program finds by itself, and `pass show` calls such a build unverified.

## Failures that a shell drops (6222)

Bash moves the pipe of `<(...)` or `>(...)` to the highest free descriptor below 64, and then forks. So a new process of bash that has a new pipe there is the substitute, and its failure fails the task. My first idea was to count any process that has that pipe as its input or output. That also counts `if cmp - a < <(...)`, whose status the script does see.

A failed stage of a pipeline that the program reads back now counts if its command names a file of the task or of the program's `dir`.

**The rest was proposed as a limit,** and [a second reader](review-of-programs-and-placing.md) has it stay open as bug 6380. That is a stage that names no such file, in a pipeline that is read back. ROOT runs such pipelines at each start to ask about the machine, and one of them is meant to fail. The worker sees the same exit, pipes and parent whether the answer goes into the output or into a decision. To refuse is to refuse ROOT, and to wait shows nothing more, since all the processes have ended. The program gets what it would get by hand, and `script` fails it in its own lines.

## Seeks in standard output (6224)

A seccomp filter cannot see where a descriptor leads, so it had stopped only at seeks on descriptor 1, and at seeks to the start. It now stops at every seek that moves, on any descriptor but 0, and at `pwrite`. That is only for a process whose standard output is its task's output. Resident and shared programs, and those that write to `$BUTTERFLY_OUTPUT`, no longer stop at any seek.

| `butterfly try`, one run each on a busy machine | Before | Now |
|---|---|---|
| 100,000 seeks in a file | 0.12 s | 2.4 s |
| A ROOT macro that prints | 0.28 s | 0.28 s |
| The same, compiled by ACLiC | 5.4 s | 5.7 s |

That time does not count towards `timeout`. A sealed memory file in place of the pipe was weighed: `>/dev/stdout` would fail loudly, but after `>>/dev/stdout` the first descriptor would overwrite in silence.

**`ftell` is a limit.** It gets -1 and ESPIPE, as in any pipeline and in `try`. Python makes the very same call as it starts, and goes on rightly. To refuse the call is to refuse Python, and nothing that happens later shows whether the -1 went into the output.

## A generator inside compiled code (6103) is a limit

A fork copies all memory, and a generator's state is some bytes of it. Take two libraries that each keep a word, and change it at each call. In one it is a seed from the clock, and in the other a count of calls. Neither makes a system call in the task, so the library and the worker see the same.
To refuse the first is to refuse every shared program that has loaded compiled code, which is what shared programs are for. To wait shows nothing, since the task has ended. To run the task twice gives equal outputs for both. A required `generators=` would be a promise that nothing could keep for that library. A resident program does not fork, and is the way out.

## A job in an older thread (6104) is a limit

At the answer, a pool's thread that will write a file in a minute looks like one that will never write again: it sleeps or computes, and has no file open. The thread never ends, so a wait has no end. To refuse is to refuse every Go program and every pool, since all have such threads.
To wait until no thread runs misses a job that sleeps, and never ends beside OpenMP's spinning threads. The late write does fail in the program, since the directory has gone. The answer is the program's own declaration that its files are whole, as an exit is for any other.
