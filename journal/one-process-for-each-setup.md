# Resident and shared tasks share nothing by accident

Bugs 3104, 3725, 3183, 1755, 954, 875 and 5022 had one cause. The libraries and the worker inferred what a lasting program meant: which files a setup had written, which seeds were chosen, whose a late file was. Each rule bred the opposite bug.
Every figure here is a count of lines or the outcome of a test. No speed was measured.

## Setups (3104, and 2124 again)

**Decision.** A process runs one setup. It says so, and the worker then gives it only tasks with the same parameters and files. Other settings get another process, and so another working directory.
`program/footprint.go` went, and Python's audit hook, checksums and forks by settings.

| Option | Why not |
|---|---|
| Setups take turns in one process | A later setup still replaces an earlier one's files, so the checksums would stay. One that hangs stops every pass |
| A process for each set of settings, for every program | A program with no setup would load its geometry again for each pass, and hold it twice |
| A key in the cluster file | Every old program with a setup would need a line, for a fact that its library knows |
| The library refuses other settings, and the worker tries elsewhere | A shared Python process cannot refuse while it runs its setup. So it greets first, with one byte |

**Cost.** New settings cost a whole start, and what is loaded before `serve` is no longer shared between them. Rolling calibrations pay that at each span. Up to four idle processes are kept, or twice the slots. With fewer, two passes that share a worker would evict each other's.

## Loading is not work (5022)

The settings reach a process in its environment, so the setup runs before the first task is read. "Loaded" is then a fact that needs no message: the process has taken its first byte, or its first socket. It holds for programs in any language.
Whatever is printed before that cannot be an answer, so the search for the outlet among banners went too. Behind a relay such as `cat |`, loading still counts.
Our first idea was to wait until the whole frame had been read. A program that hangs after the line would then have had no timeout.

A goroutine that outlasts `timeout` now ends with its process (875). That was once rejected for using up the neighbours' time. But their timeout begins anew with their new process.

## Random numbers (3725)

A shared task fails if it has drawn from a generator that is older than its fork, unless `serve` has `generators="fresh"` or `"inherited"`. Reading seeds out of bytecode went.
A task may still seed a generator and then draw, as the manual advised. Comparing states cannot show that, so the seeding functions are wrapped in the fork. A state of all zeros would show it, but makes rejection sampling loop for ever.
A draw from a copy, or in a child process, changes no state that we see. So numpy's generators with a seed from the system are also seeded anew, as before.

**Left (6103).** A generator inside compiled code cannot be found, except for C's `rand`, ROOT's and PyTorch's, which are known by name. The last was written from its documents, and not run. To demand the argument of every shared program would only make its author say something that is not acted on.

## Output files (3183, 1755)

Each resident task has a new directory, and answers must name their attempt. So the look at `/proc` for a process that reads again went, with three habits that the worker learned of each build.
`$BUTTERFLY_OUTPUT_DIR` still names a real directory, and a file there fails the task. A path that cannot be written would be simpler, but ROOT only warns of one, and the files would be lost in silence.
The libraries do not point that variable at each task's directory either: a late thread would read the next task's.

A process that outlives its task fails it, whether or not there are files yet. Python waits for what it would wait for at its exit.

**Left (6104).** An answer says that the files are finished. Work that a program has handed to an older thread or a goroutine, and that has no file open, cannot be seen.
A list of names and sizes in the answer was weighed. A library can only make it by listing the directory, which says nothing new. If the author had to write it, every program with files would break, and one that forgot to wait would name its short file just the same.

## A banner behind a wrapper (954)

In `reco | gzip` a banner is in the pipe before `serve` is called, and cannot be taken back. A pipe does not say what it has carried, but `/proc/self/io` counts all that a process has written. So a library that finds no outlet fails if that count is not zero, and names a descriptor for the output alone.
It also refuses a program that had only written to its log. To refuse every wrapper would have been exact, and broken more.

Two wrong guesses showed in tests. Under pyenv the process had been a shell, and had written 1,702 bytes before Python began, so the worker now notes the count at each `exec`. And `reco >f; cat f` hid the refusal's exit status, and committed the banner alone, so the worker knows the refusal's text.
