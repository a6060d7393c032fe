# Bug 3006: a slow site keeps a run from its calibration

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** Corbel's link carried 250 kB/s, and the calibration had 20 MB. With `newest:`, no frame had a result after two deadlines. With `last:`, `run start` exited 6, and 10 of 10 frames were `ok` without the file.

**Cause.** A file waits without limit for its copy at a site that still answers, and an opening is recorded only after that.

**Fix.** The other site gets as long as it takes to notice a dark one, and a second for each 20 MiB. Then a neighbour takes the second copy, and the slow copy goes on. Later requests for the file join that outcome, or each would wait afresh.
While an opening waits for a file, it raises a counter in the prompt pass's control. Every keeper then starts its wait for an opening again, so none begins the pass without the file.

Recording the opening before its files are safe was rejected. If its keeper then died, the run would be tied to a file that nobody makes.

**Test.** `TestASlowSiteHoldsUpAFileNoLongerThanADarkOne`, and both of the finder's cases.

**Cost.** Beside a slow site, a file is on two machines of one site for a while, as it is beside a dark one.

**The promise.** "A file is at both sites before its pass begins" stood against the deadline, which must hold while one location is slow. Uploads and all later passes keep its letter. Only a prompt pass counts a slow site as dark, and what the promise protects is kept: the file is on two machines before the pass begins, and every task finds its bytes.
