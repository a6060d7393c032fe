# Bug 821: a run that began during a move never asked the stream's old buffer

**How it showed.** An independent tester found it. The keepers and a stream's new buffer had been restarted, and the old one not yet. A run began, and the old buffer acknowledged frames and fell silent. They were denied with 404, and then recorded as never received.

**Cause.** Keepers went by their own cluster file, and not by what each buffer really takes.

**Fix.** A buffer tells keepers its streams. While they differ from the keeper's file, every unsettled run is marked as one in which streams have moved, and all buffers must answer for it, as in [bug 809](bug-809-stream-moved-back.md).

**Test.** `TestABufferThatMayHaveTakenAStreamMustAnswer` in internal/keeper/catalog.

**Cost.** Such a run waits for every buffer. One case is left: a buffer that is restarted before the keepers and the old buffer, against the procedure, and takes a stream without any keeper hearing it in that life.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.

**What stayed open.** In a script, three frames that such a buffer had acknowledged were called lost.
We tried having every buffer answer before any loss is recorded. `TestABufferThatMayHaveTakenAStreamMustAnswer` then fails: one dead buffer keeps every other stream's gaps open, and no run with a gap settles.
No keeper can do better, since a buffer that restarted unheard with another file looks just like one that died. The buffer could refuse a new stream until a keeper has heard it, but a refused frame is lost for good, and this record is superseded when the buffer returns.

**With [the cluster's map](cluster-map.md),** that script holds: a buffer goes by the map on its disk, and every buffer that any map let take the stream must answer.
A buffer with an empty disk that reaches nobody still goes by its own file. `TestAFrameInABufferThatHasNoMapIsNotCalledLost` in internal/keeper/catalog is expected to fail.
