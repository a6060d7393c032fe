# Bug 3462: a run whose first calibration is destroyed gets no prompt results (open)

**Who found it.** The developer, among the relatives of bug 2309.

**How it showed.** While the sites were apart, Corbel began run 2's prompt pass with a calibration that only it had, and was then destroyed. None of 10 frames got a result. The pass says that it is stalled, and why.

**Cause.** Only a rolling output can be withdrawn. The file with which a pass begins is part of its definition.

**What to try.** Record a spare with the pass, and withdraw the first file in its favour. Bundles, `run restore` and redos all take the first file from the definition, and must learn of the spare. Taking only what both sites have would stop the loop during a cut.

**Test.** `scripts/known-bugs 3462` is expected to fail.
