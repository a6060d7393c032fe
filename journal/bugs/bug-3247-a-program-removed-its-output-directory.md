# Bug 3247: a program that removed its empty output directory was handed back for ever

**How it showed.** An independent test of the mends found it, before any release had it. With `find "$BUTTERFLY_OUTPUT_DIR" -empty -delete`, none of 6 frames got a result.

**Cause.** The mend of bug 2111 took a missing output directory for lost scratch. An existing test had said that a program may remove it, and we had wrongly changed that test.

**Mend.** The worker goes by the directory of its own files, beside that one. A resident program's is made again.

**Test.** That row of `TestEachTaskHasItsOwnLogAndFiles` is back, and failed first.

**Cost.** None.
