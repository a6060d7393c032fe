# Bug 1540: a worker without outputs hid a stall

**How it showed.** In `TestCommands`, seed 157, a pass stayed `running` with no result, so the operator was never told to accept its failures. Nothing was lost.

**Cause.** The program failed on both frames, so every honest worker was quarantined. One worker claimed outputs that did not exist. It never failed, so it still suited the pass, and each claim counted as progress.

**Fix.** A worker whose last output could not be copied counts for neither, when a keeper decides whether to call a pass stalled. It gets work as before.

**Test.** `TestAWorkerWhoseOutputsCannotBeCopiedHidesNoStall` failed first.
