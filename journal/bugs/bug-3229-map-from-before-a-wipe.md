# Bug 3229: a half-emptied keeper gave a wiped cluster the old map (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** A wipe under a new name left one keeper's `cluster-map`. That became the new cluster's map, and the right file could not be applied.

**The cause.** A saved map was compared only by its authority, which a wipe keeps.

**The mend.** A node passes over a saved map whose file has another name.

**The test** is `TestAMapThatWasSavedBeforeAWipeIsNotRestored`. It failed first.

**The cost.** A node parses its saved map once more as it starts.
