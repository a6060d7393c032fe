# Bug 817: the documented `gfal-copy --recursive` exited 0 without most files

**How it showed.** An independent tester found it. With its keeper killed part-way, it copied 1 of 20 frames and exited 0.

**The cause.** That tool only prints a file's failure, unless it has `--abort-on-failure`. Butterfly's answers were right, and our instructions were wrong.

**The fix.** Both documented commands have the flag, and the documented `curl` has `--fail`. The tester saw the same play exit 112 with it.

**The test.** `TestTheDocumentedCopiesFailWithTheirFiles` failed before. The tests of the grid tools and of the archive copy with the flag.

**The cost.** None was found.
