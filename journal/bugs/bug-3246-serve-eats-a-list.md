# Bug 3246: `serve` ate the list that its wrapper was reading

**How it showed.** An independent test of the mends found it. Under `while read`, the outputs had one detector of three.

**Cause.** The mend of 2117 always drained standard input.

**Mend.** In a task with inputs, a file there keeps its position, and Python reads a pipe only when `data` is used. Go's `Data` is a plain field, so Go still drained a pipe, until [bug 3105](bug-3105-a-go-program-ate-a-piped-list.md) was mended.

**Test.** `TestAWrappersListKeepsItsPosition` and `test_a_wrapper_keeps_the_list_that_it_reads`.

**Cost.** None.
