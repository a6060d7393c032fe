# Bug 3882: in Python, a text or a boolean mask chose other frames than were meant

**Who found it.** An independent test of the clients, by reading the code.

**How it showed.** `begin_pass(frames="12")` chose frames 1 and 2, a boolean mask chose frames 0 and 1, and `[2.5]` chose frame 2. A mask in place of runs named runs 0 and 1. `recall(7, "tpc-*")` took each character for a pattern.

**Cause.** A text can be iterated, and `int` converts a digit, a boolean and a fraction.

**Mend.** `as_numbers` in `values.py` refuses all three, for frames and for runs. Whole floats and Arrow's scalars are still taken, since a manifest's columns give those. One text is one pattern for a recall, as it is one tag for `runs`.

**Test.** `test_only_numbers_choose_frames_and_runs`.

**Cost.** None.
