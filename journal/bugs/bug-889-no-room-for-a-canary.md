# Bug 889: a mended prompt program got no canary

An independent tester found it. The mend of bug 507 had left it.

**How it showed.** A prompt program of four slots was broken for a while, and a later pass filled the quarantined workers. Two deadlines after the program was mended, the pass was still stalled.

**Cause.** Attempts were stopped only on workers that suit the pass, and a quarantined one does not. A program of one slot fared the same beside long tasks, and so did one that had killed its workers.

**Fix.** A prompt pass that no worker will do for, and that has had no canary for a tenth of `deadline`, makes room for one (`evictForCanary`). Once some worker suits it, its waiting frames make room on the quarantined ones too.

**Test.** `TestAMendedPromptProgramGetsItsWorkersBackFromALaterPass` failed first.

**Cost.** While a prompt program is broken, later passes may lose the attempts of one worker at each keeper, every tenth of `deadline`.
