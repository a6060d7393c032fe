# Bug 3005: two parities can take three times the frames' bytes (open)

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** With a period of 6 s and one stream a buffer, each byte took 3.0 of link and disk. Streams of unlike sizes took 1.7 to 1.8. The manual promises 1.6.

**Cause.** By reading: a poor group is given up only if it has one parity, so a lone frame gets two of its own size.

**What to try.** Choose for each group the cheapest way that survives two stores.

**Test.** `scripts/known-bugs 3005` is expected to fail.
