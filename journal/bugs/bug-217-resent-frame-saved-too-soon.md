# Bug 217: a destroyed frame that was sent again was saved too soon

**How it showed.** An independent review found it. A saved frame lost every copy and was listed as `destroyed`. The detector sent it again while no store was running, and both sites called it `saved` although only its buffer had it.

**Cause.** Records only grow, so the frame was still recorded as saved. Only its loss record hid that, and any one copy supersedes a loss record.

**Fix.** The record of a saved frame's destruction now forfeits `saved` until another record answers it. A keeper writes that answer when two locations have listed the frame twice: both sites, or one site and the buffer that pins it.
The two records are numbered, so that a frame can be destroyed and saved any number of times, whatever the order in which records are merged.

**Tests.** `TestADestroyedFrameMustEarnSavedAgain` and `TestADestroyedFrameThatIsPinnedIsSavedByOneSite`.

**Cost.** Such a frame reads `saved` a moment later than a new one, since its buffer's word is not enough. The records' format is the same, with new reasons.

An independent review read every use of the records for one that takes the new reasons for losses, and found none. It did not play the case again.

**Sent again before the record.** A frame that was sent again in the seconds between the loss of its last copy and the record of that loss never stopped reading `saved`, since the new copy ended the search.
A buffer now records as `retaken` a frame that is known as saved, but not by the copy that it has. Keepers search for such a frame as if the buffer lacked it. Once every store has denied it, it forfeits `saved` as above, and reads `buffered`.
The buffer looks every two seconds, so this also holds if it has lost its disk, and learns of the frame's past only after it has taken it.

`TestAFrameThatIsSentAgainBeforeItsLossIsKnownIsNotSaved` and `TestACopyThatWasSentAgainDoesNotKeepAFrameSaved` failed before. The review's script now holds, and has left lab/known.

We did not take the simpler rule that a repeat is never pinned. With one site left, the frame would then have gone on reading `saved` while two machines of that site had it.

It costs one more reason in the records, which the catalog does not show. An emptied buffer that takes the frame with no keeper to ask, and restarts before it hears one, cannot tell its copy from a pin whose site was lost, and `saved` stands as it does for that.

**An independent tester** played the script that had shown the mended case on a real cluster, and it held.

**After that restart.** Calling every recovered copy `retaken` would withdraw `saved` from a pin whose site was destroyed, if its buffer restarts.
We had thought that telling the two apart needed a new mark with each copy. It does not: a buffer already writes down which frames it has seen saved, a moment after it sees that.
So a recovered copy that nobody vouched for, and that the disk's own record does not call saved, is treated as if this life had taken it.
`TestAFrameThatIsSentAgainBeforeItsBufferRestartsIsNotSaved` failed first.

A buffer that dies between a frame's saving and that write may call a true pin `retaken`. That shows only if every store then denies the frame, and it then reads `buffered`, which is true.
