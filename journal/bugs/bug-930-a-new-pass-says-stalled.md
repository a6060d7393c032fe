# Bug 930: a new pass says at first that its file cannot be read

**How it showed.** Two independent testers found it. `reprocess --file` with an output that had not been a file before said that the pass was stalled, in 12 tries of 12. Every pass was completed unaided. It is the same at `09b0664`.

**The cause,** by reading. The keeper has the output copied as a file, and answers before the stores' news of those copies has reached its catalog. `whyNoFile` goes by the catalog.

**The mend.** Copying a file now ends only when the keeper's catalog shows a copy, or after three seconds. Another keeper may still be a moment behind.

**The test.** `TestANewPassCanReadItsNewFile`.
