# Bug 921: `get --pass` with FRAMES said nothing of a conflict

An independent tester found it.

**How it showed.** A pass was stalled by a conflict, as when it began with other parameters than its run was opened with. `get` of some of its outputs gave them without a word.

**Cause.** It asked only for each result, and never for the pass.

**Fix.** It asks once for the pass at the end, and adds a note with the reason if that is stalled. It still exits 0, as it does for the committed outputs of any unfinished pass.

**Test.** `TestSomeOutputsOfAStalledPassComeWithANote`, which failed first.

**Cost.** One more request for each such command.

**Left.** There is no note if no keeper answers that request. `wait` is still the way to tell that a pass is complete.
