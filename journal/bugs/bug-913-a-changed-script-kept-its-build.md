# Bug 913: a changed script kept its build's ID (open in part)

**Ended:** see [what a build covers](../what-a-build-covers.md), and then [the last wrong outputs](../the-last-wrong-outputs.md).

An independent tester found it.

**How it showed.** A script was replaced in the middle of a run. With `sh -c './reco>$BUTTERFLY_OUTPUT'`, `sh -c 'sh steps'` or `bash -euo pipefail steps`, the pass completed with outputs of both versions under one `program_id`.

**Cause.** A redirection did not end a word, an interpreter inside a line went unnoticed, and an option's value was taken for the script.

**Fix.** A line's words now follow the same rule as arguments, and that rule steps over the values of `-o`, `-O`, `-I`, `-W` and `-X`. The names in `--script=reco.py` and ROOT's `reco.C+` count too, and so does the suffix `.cxx`. A file after `>` never counts.
It would be simpler to take the first file that follows an interpreter. But in `python3 -m reco --log log` that is a log, and a file that keeps changing has every output thrown away.

**Test.** More cases in `TestWhichFilesMakeABuild`. Nine of them failed first, and the others guard against counting too much or splitting a path.

**Cost.** The ID of such a command changes with this upgrade, so a pass that is running then stalls until its build is switched.

**Left.** This is no shell. It expands no variable and no `~`, and does not know every interpreter's options. For such a command, list the files in `build`.

**Later.** This mend brought in [bug 923](bug-923-a-line-was-misread.md).

**The doubt is now stated.** No parser can find a shell line's files, so this one is frozen. `butterfly init` and the worker's log call a build *unverified* if its command is a line, a module or a well-known wrapper,
and it has no `build` (`TestWhichCommandsAreDoubted`). Two versions can still share an ID, and results do not carry the mark.

**The pass now says it too,** as `build_unverified`, and in `pass show`. That needs no guess: every program without a `build` list is unverified, since any command may load other code. `TestARequestWithoutAVersionDoesNotUndoASwitchOfBuild` asks for it.
It goes by today's cluster file, so an old pass loses the mark once its program gets a list.

**Why observing is no mend.** A pass chooses its build before any task has run, and all workers must arrive at the same ID. What a program opens is known only afterwards, and differs by frame.
Nor does an open say whether the file is code, a calibration that is meant to change, or a library that rightly differs between the sites. Only the author knows, and `build` is how we ask. So the rest is a limit.

**The proof.** Take `sh reco.sh`, where the script has the line `. ./fit.sh`, and let `fit.sh` be replaced during a pass. If that file is code, the pass must stall. If it holds the day's constants, the pass must go on and use them, as the manual promises of `dir`.
The command, the files and every call are the same in both cases, so no rule of the worker's gives both answers.

[A second reader](../proofs-read-again.md) noted that the worker could demand `build` instead. But any command may load other code, so that would refuse nearly every cluster file of 0.1.0, the manual's own examples too.
Nor would it close the hole: a list that leaves a module out gives two versions one ID just the same, and would no longer be called `unverified`.
