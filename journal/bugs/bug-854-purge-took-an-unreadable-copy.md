# Bug 854: a purge took an intact last copy that was in no bundle

**How it showed.** An independent tester found it. A sector under a frame's last copy could not be read for a while, so the frame was listed as `unreadable` and left out of its bundle.
The run was archived, checked, deleted and purged. When the fault had passed, the copy was gone, although a deletion takes only the frames that it names.

**The cause.** After a purge, a disk gave up every copy of that run which it had set aside, named or not.

**The fix.** It gives up only those that the deletion names. Any other is tried again as before, and is a late frame if it comes back.

**The test.** `TestAPurgeSparesAnUnreadableCopyThatItDoesNotName` fails without the fix. On a real cluster the copy now comes back as a late frame.

**The cost.** A damaged copy of a frame that was lost keeps its room after the purge, even if it never comes back.

**An independent tester.** The case that first showed it passes: the copy came back after the purge, as a late frame. Its relatives were sought only in the code.
