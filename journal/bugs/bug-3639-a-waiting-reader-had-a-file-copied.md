# Bug 3639: a reader that waited had a large file copied

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** A program read a large file, and then had a child list its directory. It got no result.

**Cause.** A thread counted as on its way to open the file until it used another path.

**Mend.** The tracer follows that call to its end.

**Test.** `TestALargeFileThatIsHeldOpenIsListedAndWritten`, which failed first.

**Cost.** A second stop for each use of a file that is lent.
