# Bug 217: a destroyed frame that was sent again was saved too soon

**How it showed.** A saved frame lost every copy and was listed as `destroyed`. The detector sent it again while no store was running, and both sites called it `saved` although only its buffer had it.

**Cause.** Records only grow, so the frame was still recorded as saved. Only its loss record hid that, and any one copy supersedes a loss record.

**Fix.** The record of a saved frame's destruction now forfeits `saved` until another record answers it. A keeper writes that answer when two locations have listed the frame twice: both sites, or one site and the buffer that pins it.
The two records are numbered, so that a frame can be destroyed and saved any number of times, whatever the order in which records are merged.

**Tests.** `TestADestroyedFrameMustEarnSavedAgain` and `TestADestroyedFrameThatIsPinnedIsSavedByOneSite`.

**Cost.** Such a frame reads `saved` a moment later than a new one, since its buffer's word is not enough. The records' format is the same, with new reasons.

**What is left.** A frame that is sent again in the seconds between the loss of its last copy and the record of that loss never stops reading `saved`.

An independent review read every use of the records for one that takes the new reasons for losses, and found none. It did not play the case again.

`scripts/known-bugs 217` shows what is left.
