# Bug 3105: a Go program ate the list that was piped to its wrapper

**Who found it.** An independent test of the mends, as a part of bug 3246.

**How it showed.** In `cat list | while read ...; do reco; done`, the loop ran once, and its short output was `ok`.

**Cause.** Since the mend of bug 2117, `Serve` reads standard input in a task with inputs too. `Data` is a plain field, so it cannot wait until that is used, as Python does.

**Mend.** If a pipe held text, `Serve` opens it for writing and puts the text back. So `Data` has it, and so has the wrapper. If the pipe cannot take it, the task fails and names the cure.

**Rejected.** To make `Data` a method breaks every program. `tee(2)` copies a pipe without emptying it, but cannot tell a full pipe from a slow writer.

**Test.** `TestAWrappersPipedListIsLeftAlone`, which was expected to fail. It now has a real pipe.

**Cost.** An ordinary user's pipe takes 1 MiB. So a wrapper that pipes a larger input of plain text to a Go program must give it a file. Binary inputs are not affected.
