# Bug 855: a bundle was renamed when an unreadable copy was given up

**How it showed.** An independent tester found it in the mend of [bug 105](bug-105-one-failed-read-loses-a-copy.md). The failing disk was replaced, so a loss went from `unreadable` to `destroyed`.
The bundle had the same frames and another name, so the archive's copy no longer counted.

**The cause.** A bundle's index took the reason from the catalog, and `unreadable` is no record but a passing state.

**The fix.** A bundle lists such a frame as `destroyed`, which is what its loss record says. If the frame comes back, the bundle changes, as it must.

**The test.** `TestABundleDoesNotChangeWhenAnUnreadableCopyIsGivenUp` fails without the fix.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
