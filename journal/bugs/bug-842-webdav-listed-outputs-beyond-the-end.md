# Bug 842: WebDAV listed outputs beyond a forced end

**How it showed.** An independent tester found it. Four frames had results, and the run was ended by force at two. The pass had two results, but its WebDAV folder had four outputs.

**Cause.** The folder listed every output that the stores had.

**Fix.** It leaves out the tasks that begin beyond the end, as the list of results does. Raw frames are still listed there.

**Test.** `TestWebDAVListsNoOutputBeyondAForcedEnd` in lab/e2e. It failed without the fix.

**Cost.** None.

**An independent tester.** The script that first showed it passes.
