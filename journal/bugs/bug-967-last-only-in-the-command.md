# Bug 967: run control could not use `last:`

**How it showed.** `--file ped=last:calibration` got 403 with the detector's token, and 400 from Python. The command resolved it with three reads, which that token may not make, and no other client knew the form.

**The mend.** The keeper resolves `last:PASS` and `RUN:PASS` before it reads the rest of the request (`passes/sources.go`), and the command's code is gone. The pass records the path, as before.
The token must be allowed to read that pass, unless it is the detector's.

**A new status.** The command exits 3 while the pass is unfinished, and 6 for a refusal that waiting will not cure. Both would have been 409, so the first is 424.
A keeper that may be behind answers 503, or 424 with `Butterfly-Behind` to a client that heeds it.

**The test.** `TestRunControlOpensARunWithTheLastCalibration` failed before. The command's older tests of each refusal are unchanged.
