# Bug 803: a pass was not marked when its calibration file turned out incomplete

**How it showed.** An independent review gave run 2 the calibration of run 1, and then corrected run 1's end. `wait` refused the calibration, and exited 0 for all that had been made with it.

**Cause.** The test of a result (bug 205) looked at its inputs, and not at its pass's files.

**Fix.** A file that was an output is an input of every task of its pass (`keeper/incomplete_files.go`). So the mark goes down each chain, and on into later runs. A redo of the output that gives the same bytes clears it.
Otherwise a redo of the pass is given the file's replacement, and `wait` prints the commands from the oldest run on. One command redoes a whole pass. The pass says `file_incomplete`, which has the clients look at its results.
Once the file's run is purged, a redo that was given other bytes still shows that the first file did not stand. Until there is such a redo, the run is deleted only by force.

**Test.** `TestAPassIsNoSounderThanItsFiles`, over three runs.

**Cost.** A question about a pass with such a file judges each calibration that it rests on. A keeper remembers that until one of those runs changes, so only the first answer is slow. A follower's rows may be a second behind in it, but its last check is not.
An incomplete output that is named by its path marks the pass too, unless it is named as `files/CHECKSUM`. One incomplete calibration marks every later run that rests on it, until the redos give the same bytes.

**Left.** Nothing records the mark, so it cannot pass through a run that is purged. That matters after a forced deletion, as `scripts/known-bugs 803` shows, or if a run is corrected after a later one has gone.
Keeping each file's ancestry in its pass would mend it, and has not been tried.

**An independent tester** reran the first script, which passes, and tried partial redos, deletions, other spellings of a path, and chains of files in a live run. That found bugs [848](bug-848-padded-run-in-a-files-path.md), [849](bug-849-redo-keeps-a-purged-runs-file.md) and [850](bug-850-files-of-files.md), which are mended.

**What an earlier release purged.** A purge now keeps results, so the mark passes through it. But what f8cda1f erased cannot be judged. At first such a file was only named in `unknown_files`, and `wait` still exited 0. It now puts the pass [in doubt](../doubt.md).
