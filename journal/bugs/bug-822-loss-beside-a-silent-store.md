# Bug 822: a loss is recorded while a store is silent

This bug was mended by [one rule for denials](../one-rule-for-denials.md). The first four paragraphs are from before that.

**How it showed.** An independent tester found it. A store had been dead for `store_grace`, and a frame that the detector had skipped was recorded as never received. The promise is that every store must have denied it.

**Cause.** It is on purpose. For a frame that no machine is known to have had, a search leaves out stores that are gone. A frame that was ever seen waits for them all.

**Why it stays.** Two promises conflict. If the search waited, one dead store would keep every run with a skipped frame from settling. A later pass with groups or spans waits for an unknown input without limit, so the saved frames of that task would get no result until an operator removed the store. The promises allow no single machine to do that. Nor can a keeper tell the two cases apart: a buffer with a new disk and a silent store say the same, whether or not that store has the frame.

**What is at stake.** The record is false only if the dead store alone had the frame, its buffer has forgotten it, and no keeper heard of it from either. That takes two failures, and the frame was never saved. If the store returns, its copy supersedes the record.

**What that rule left.** A restarted buffer became a witness too early, in two ways.

1. A store listed its frames while it was still syncing one from the buffer's earlier life. A store now says how old its oldest unfinished copy is, and its list counts only up to then.
2. A buffer was a witness at once to any run that neither site had heard of. But its earlier life may have given that run's first frame to a store that then fell silent.
   Exceptions for unopened runs, and for frames below a stream's first, each left a case: a late opening, or frames out of order. So that shortcut is gone.

A store that has answered since the buffer started now counts even if it has died since.

**Cost.** If a buffer restarts while a store is dead, its streams' gaps stay `unknown` in later runs too, until that store returns or is given up.

**Test.** `TestAFrameThatAStoreWasSyncingIsNotCalledLost` failed before. Its store now also reports the unfinished copy.
