# Bug 3536: a corrected end widened a merge through its input

**Who found it.** An independent attack on the mend of [bug 3255](bug-3255-a-corrected-end-widened-a-choice.md).

**How it showed.** A run had 15 frames, and a merge read a pass of span 10 with `--frames 0-14`. The end was moved to 25. The merge became incomplete, and after the printed redos it had 20 frames.

**Cause.** With an input, `--frames` chooses whole outputs. The last of them had grown.

**Mend.** A choice that names every frame that it reads also omits the rest of that last span. As an input of such a pass, the output is judged as if the run still ended there. So the short output stays sound, a redo reads it again, and a result that was made of the long one is incomplete.
A redo that would need the short output made again is refused, since no pass can make it. To refuse every such choice at the start was simpler, but would have refused the commonest one, all of a run.

**Test.** `TestALaterEndAddsNoFrameThroughAnInput`.

**Cost.** None for other passes.
