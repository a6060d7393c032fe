# Bug 912: what a library printed under Go's `Serve` was committed as output

An independent tester found it.

**How it showed.** A function logged through a logger that had taken `os.Stdout` when its package was loaded. With one process a frame, its line was committed as the start of an `ok` output. A resident program failed the frame.

**Cause.** `Serve` changed only the variable `os.Stdout`. Descriptor 1 was still the output.

**Fix.** As in Python, `Serve` moves the output to a descriptor of its own, and makes descriptor 1 standard error.

**Test.** `TestWhatALibraryPrintsIsNoOutput`, which failed first.

**Cost.** A Go program has to be built again to gain from this.

**Left.** What is written to standard output before `Serve` is called is still part of the output, as programs.md says.

**Later.** This mend brought in [bug 925](bug-925-a-moved-stdout-was-ignored.md).
