# Bug 823: a keeper that was cut off served a replaced output as whole

**How it showed.** An independent tester found it. While Corbel was cut off, a worker was distrusted and its results were made again. `get --pass` asked Corbel, fetched the distrusted output and exited 0.

**Cause.** A keeper gave the bare result of one frame without confirming it, if it knew of no distrust. That is the very thing that it may have missed.

**Fix.** The exception is gone. One result is confirmed like a list of them, so the answer has `Butterfly-Behind` and the clients ask the other site.

**Test.** `TestAKeeperThatIsCutOffDeniesNothing` in lab/e2e. It failed without the fix.

**Cost.** Each output that is fetched by name takes a round trip to a second location and one to the ledger. If no keeper reaches the ledger, the output is still fetched, but only once the client's patience is over, and with exit 3 or a warning.

**An independent tester.** The script that first showed it passes. Plain HTTP still reads an output at once at a site that is cut off, and without the ledger. `get --pass` waits once for a whole range. Python waited for each output, which was [bug 859](bug-859-python-waited-for-every-output.md).
