# Bug 3461: a calibration that the slow site had made held up the next run

**Who found it.** The developer, among the relatives of bug 3006.

**How it showed.** Corbel made a calibration of 20 MB behind a link of 250 kB/s. Ridgeway had the next run's frames, but 1 of 10 had a result after nearly two deadlines.

**Cause.** Corbel's keeper began the pass with a file that only Corbel could read.

**Fix.** While a calibration crawls, only a keeper whose site has at least half of the run's frames chooses. If the file is at the other site, it waits for `calibration_wait`, and then takes the newest that its own site has, with a note.

**Test.** `lab/known/history/calibration_at_the_slow_site_holds_up_the_run.py` now gives 10 of 10 after 18 s. There is no Go test, since the end-to-end tests have no slow link.

**Cost.** That run has an older calibration, as it would with Corbel dark.

**The promise.** The run does not get the newest calibration, since that stood against its deadline. The calibration is treated as an unfinished one: frames wait for `calibration_wait`, take the newest that their site has, and `pass show` says so.
