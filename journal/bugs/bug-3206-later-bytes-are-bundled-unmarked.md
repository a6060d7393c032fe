# Bug 3206: other bytes under an evicted name go into a bundle unmarked

**Who found it.** An independent test of the archive's mends.

**How it showed.** `run restore` of all the bundles failed, and nothing in them says which bytes came first. It took a buffer with an empty disk.

**Cause.** An added bundle had only the copies that the archive lacked, and an index marks a conflict by the member before it.

**Mend.** An added bundle has all the contents of each of its frames, and waits until the archived ones are back in the stores. A restore leaves out the bytes that any bundle marks, whichever bundle they are in. So one added bundle also puts right an unmarked one that an earlier release made.
A new mark for a lone later copy was rejected. It would change the format, and could not say that the archived bytes are the later ones.

**Test.** `TestAnAddedBundleSaysWhichBytesCameFirst`. On real processes, both orders of the bundles restore the first bytes.

**Cost.** Such a frame's first bytes are archived twice.
