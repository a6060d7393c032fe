# Bug 930: a new pass says at first that its file cannot be read (open)

**How it showed.** Two independent testers found it. `reprocess --file` with an output that had not been a file before said that the pass was stalled, in 12 tries of 12. Every pass was completed unaided. It is the same at `09b0664`.

**The cause,** by reading. The keeper has the output copied as a file, and answers before the stores' news of those copies has reached its catalog. `whyNoFile` goes by the catalog.

**No mend was tried.** The keeper could wait for that news before it answers, as it does for an uploaded file.

**The test.** `scripts/known-bugs 930` is expected to fail.
