# Bug 892: `redo WORKER` stopped at a retired program

**How it showed.** An independent tester found it. One finished pass had a program that had since left the cluster file. `redo` exited 2 there, and the revoked worker's results passed for whole in that pass and in all that came after it.

**Cause.** Only a redo records distrust, and a keeper refused any pass whose program it did not list. The command gave up at the first refusal.

**Fix.** A redo that distrusts a worker begins without its program. The command also goes on after any refusal of one pass, and names those at its end.

**Test.** `TestARedoOfAWorkerNeedsNoProgram`, in lab/e2e. Going on after another refusal has no test of its own.

**Cost.** Such a redo gets no result until the program is listed again. It must be cancelled before its run is deleted.
