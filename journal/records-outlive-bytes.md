# Records outlive bytes (bugs 803, 896, 927)

**The problem.** Whether a result is whole is worked out from the results that it rests on. A purge deleted a run's results, and a file whose result was gone counted as sound. So the test failed open.
Three checks tried to keep a purge from taking a mark away. Testers got past each: by force (803), by a race (896) and by a cancelled pass (927).

**The options.**

| Option | Why, or why not |
|---|---|
| Count a file with no result as incomplete | Every run whose calibration's run is purged in the ordinary way would be marked |
| Write each file's verdict into the ledger at the purge | It cannot pass on what is found later: an earlier run's corrected end, or a worker that is distrusted next month |
| Keep the passes, results and packs | Taken. The test needs no new rule. By the design review's estimate that is 350 MB a pass, beside a run's 454 TB |

**What changed.** A purge writes only the run's `gone` key, and a commit is now conditional on its absence. That is a fourth condition for each pass, so one write carries 22 passes and not 30.
Stores keep a purged run's packs, repair looks after them, and they count in a site's debt. The frames that the run had are read from its deletion's record. The check on new passes and restores is deleted.

**A mark that no redo can cure.** An incomplete output of a purged run cannot be made again. A redo of a pass that has it may now name another file in its place, and only then. Naming the same bytes as `files/CHECKSUM` accepts them, and the redo is the record of that.
The design review would have let `run delete` go through with a warning. It still refuses without `--force`, since the purge ends the chance of the proper cure.

**The tests.** `TestAMarkOutlivesTheRunThatItRestsOn` and `TestAMarkPassesThroughAPurgedRun` in lab/e2e. Before the mend, the second saw `wait` exit 0, and the first stopped at the refusal that is now gone.

**What is left.**
- A run that an earlier release purged has no results. Its files count as sound, as they did, and the code that recognises their redos stays for them.
- A keeper's memory, and the ledger's keys, no longer shrink at a purge. A purged pass costs what a finished one does. That was not measured.
- If every copy of a purged run's pack is lost, a question that needs it gets 503.
- A purged run has no loss records. So a task that did without an output, whose bytes and frame were both destroyed, counts as incomplete after the purge. That errs on the safe side.
