# Bug 850: one question about a pass took exponential time

**How it showed.** An independent tester found it in the mend of [bug 803](bug-803-a-file-turns-out-incomplete.md). A physicist began 13 passes over a run that was being taken, each with 32 outputs of the one before as its files.
One GET of the last took 23 s on a busy machine, and each further pass about tripled that. With no frames arriving it took 0.02 s.

**The cause.** Each file is judged by an inquiry of its own. Only the keeper's memory of verdicts kept those from repeating each other, and that lapses whenever the run changes.

**The fix.** The inquiries of one question share their verdicts. A verdict that rests on two versions of one run is never taken for current; before, it could pass for one about the later version.

**The test.** `TestAQuestionJudgesEachFileOnceThoughItsRunChanges` in lab/e2e failed first: the keeper gave no answer.

**The cost.** None is known.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
