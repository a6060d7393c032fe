# Bug 3003: while the sites are apart, sound frames are committed as failed (open)

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** A program failed on some frames at Corbel only. In a cut of 18 s between the sites, 2 of 4 were committed as failed, and not as suspect, with no attempt at Ridgeway.

**Cause.** By reading: a keeper keeps only the answers to its latest census, so a silent site counts as one with no workers.

**What to try.** Let only the other site's own word, or the end of its sessions in the ledger, waive its attempt.

**Test.** `scripts/known-bugs 3003` is expected to fail.
