# Bug 2119: a task read frames that its pass had left out

**Who found it.** An independent test of physicists' programs.

**How it showed.** With `--span 0`, both `--frames 10-19` and `--every 10` gave the task all 20 frames.

**Cause.** One chosen frame selects its whole task.

**Fix.** A new pass is refused if its tasks would read a frame that was not chosen, directly or through its input. The error names those frames, and the cure.
A redo may still name a task by any of its frames, since it must read what the first attempt read.

Applying the choice to a task's inputs was rejected. A stored result names its inputs only through its pass's definition, so the provenance of existing results would have changed.

**Test.** `TestAPassReadsNoMoreThanWasChosen`.

**Cost.** A command that named a task by its first frame must now name the whole span.

**Left.** The choice is judged by the run's length as the pass begins. If the end is then moved on, a redo of the last task reads frames that were not chosen (3255).
