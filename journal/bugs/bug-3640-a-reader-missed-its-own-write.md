# Bug 3640: a reader of a large file missed its own write

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** A program wrote a large file that it had open for reading, and went on reading the old bytes.

**Cause.** The reader had the source, and the writer a copy.

**Mend.** A process that writes a file which it was lent runs on, but its result does not count. That file is not lent to the program again.

**Test.** `TestALargeFileThatIsHeldOpenIsListedAndWritten`, which failed first.

**Cost.** Such a program's first tasks on a worker run twice.
