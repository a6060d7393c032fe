# Bug 3539: one late frame asked for more redos than a run may have

**Who found it.** An independent attack on the mend of bug 3028.

**How it showed.** A late frame spoiled a rolling calibration of 30 frames, and so the next span's results in four streams. `wait` asked for 120 redos, and a run may have 100 passes.

**Cause.** A printed redo covered one task, and its other groups only if the pass gathered. A buffer that was late for many tasks in a row had the same effect.

**Mend.** In a pass that gathers, or has a rolling file, the command covers the neighbouring tasks that await a redo too, in all groups in which the first does. The case now asks for one redo.

**Test.** `TestOneRedoMendsARowOfTasks`.

**Cost.** To show one such result takes up to 1,000 more lookups. A listing finds each row once.
