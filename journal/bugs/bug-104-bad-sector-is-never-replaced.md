# Bug 104: a copy with a real bad sector was never replaced

**How it showed.** An independent review gave one sector a medium error, which Linux hands to a direct read as ENODATA. The scrubber met it
again and again, the copy stayed in the catalog, and the loss of the other site lost the frame.

**Cause.** Only five listed errors counted against a copy.

**Fix.** Every error counts but a shortage of room, memory or descriptors. That holds for the log and the index pages too. It is safe
because of the fix of bug 105: a read is repeated first, and a copy that later verifies is taken back.

**Test.** `TestEveryErrorButAShortageCountsAgainstACopy` failed before the fix.

**Cost.** None that we know of.

**Review.** An independent review read each place where a read's error is judged, and found none that now costs a sound copy: the probe and the later trials stand behind each. It played nothing new.
