# Bug 2226: at a cut-off site, `run start --streams` exited 0

**Who found it.** An independent check of clients' histories.

**How it showed.** The other site took the run to have all streams, and recorded 12 frames as lost.

**Cause.** An opening that no other location had heard was compared with the defaults only in its prompt pass.

**Mend.** It succeeds only if its streams, its period and its pass are all what the other site would assume (`isAssumed`). Otherwise the command exits 1, and says to repeat it there.

**Test.** `TestASiteThatIsAloneQueuesOpeningsAndEnds`, which had expected the exit 0.

**Cost.** A site that is alone reports a failure for more openings. It still queues them.
