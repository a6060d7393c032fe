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

**With [the cluster's map](../cluster-map.md),** that script holds: a buffer goes by the map on its disk, and every buffer that any map let take the stream must answer.

**What was left** was a buffer with an empty disk that reaches nobody, and goes by a file that was never applied.

| Option | Verdict |
|---|---|
| Every silent buffer holds up every gap | One dead buffer of 80 would hold up all runs. Nor does it help with a buffer that the map does not list |
| Such a buffer takes nothing | A disk swap during an outage would then cost frames, with no mistake made |
| It keeps a copy of the map outside its data directory | A new machine has none, and the units make all else read-only |
| Its secrets list the streams that the cluster is known to give it | Kept |

The first `init` writes that list, a later one only shortens it, and `cluster apply` renews it. Any other stream gets 503 with `Retry-After` until the buffer has a map, or is called by a keeper that has none.
The first file may itself have been changed before the first start. A buffer whose list then has more than any map gave it says so, and must deny every stream's frames.
The price: an emptied buffer that reaches nobody puts off a stream that it was given after its secrets were last copied. Senders turn to the standby meanwhile.

**Bug 1560,** found on the way. The 503 for a token that a new buffer cannot yet check had no `Retry-After`, so senders took it for a refusal and dropped the frame, with no loss record.

**Tests.** internal/clustermap/alone_test.go replaces the catalog's expected failure, which gave the buffer the frame by hand. `TestANewBufferTakesNoRevokedToken` expected 201 from a lone buffer whose file was never applied, which is this bug. It now expects 503 there, and 201 once the file is applied.
