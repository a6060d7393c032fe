# Bug 3255: a corrected end widened a pass beyond its chosen frames

**Who found it.** An independent test of physicists' programs.

**How it showed.** A run was ended at 15 frames, `--span 0 --frames 0-14` completed, and the end was moved to 20. The right result became incomplete, and its redo read 20 frames.

**Cause.** The choice was checked once, against the length of that moment. Tasks then went by the new length.

**Fix.** A new pass records the frames that share a task with chosen ones but were not chosen. No task expects them, and redos inherit the list. Working it out from the choice was rejected, since older passes did read whole tasks, and their provenance would change.

**Test.** `TestALaterEndAddsNoFrameThatWasNotChosen` and `TestPassesAfterACorrectedEndReadWhatWasMeant`.

**Cost.** None that was noticed.
