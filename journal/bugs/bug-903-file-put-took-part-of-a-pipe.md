# Bug 903: `file put` took part of a pipe for the file

An independent review suspected it, as a relative of [bug 110](bug-110-part-of-a-frame.md), and a play with real processes showed it.

**How it showed.** `{ printf half; exit 1; } | butterfly file put /dev/stdin` printed a path and exited 0. A pass that was given that path would have used part of a calibration as the whole.

**Cause.** `send` refused a pipe before it read its files. `file put` shared only the reading, which took a pipe's end on trust.

**Fix.** The reading itself, `readWhole`, refuses what has no length, unless the user has vouched for it.

**Test.** `TestAPipeIsNoWholeFile` failed first.

**Cost.** The output of a command must be written to a file before it is uploaded. `file put /dev/stdin < FILE` still works.
