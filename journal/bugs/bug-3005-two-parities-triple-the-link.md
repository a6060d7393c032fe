# Bug 3005: two parities can take three times the frames' bytes (open)

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** With a period of 6 s and one stream a buffer, each byte took 3.0 of link and disk. Streams of unlike sizes took 1.7 to 1.8. The manual promises 1.6.

**Cause.** By reading: a poor group is given up only if it has one parity, so a lone frame gets two of its own size.

**What we tried,** each in one play of that case:

| Change | Link | Disk | Why it was not kept |
|---|---|---|---|
| A poor group gets second copies, as with one parity | 1.00 | 2.00 | Its frames survive only one store, and the setting is for two |
| A frame waits twenty seconds for others, not five | 1.50 | 1.50 | It only moves the bug to longer periods, and frames are `held` that much later |

No choice keeps the disk's figure for every load. A lone frame lies whole on one store, and the others must be able to give it back without that one, which makes over two bytes for each. The link's figure could be kept, if stores made a poor group's parities from their neighbours' frames.

**Test.** `scripts/known-bugs 3005` is expected to fail.
