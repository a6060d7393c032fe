# Bug 925: Go's `Serve` ignored an `os.Stdout` that the program had moved

An independent tester found it. The mend of bug 912 had brought it in.

**How it showed.** A program set `os.Stdout` to the file `$BUTTERFLY_OUTPUT`, or to a copy of descriptor 1, before it called `Serve`. Every output was empty and `ok`.

**Cause.** `Serve` took descriptor 1, where it used to take `os.Stdout`.

**Fix.** If `os.Stdout` is another descriptor, `Serve` writes to that very file, as it used to. A copy of it would keep a pipe open that the program closes afterwards.

**Test.** `TestServeWritesWhereTheProgramHasPointedStdout`, which failed first.

**Cost.** None.
