# Bug 2206: a restore took left-out frames as covered

**Found by** an independent test of the archive.

**How it showed.** A late frame's bundle spans its whole stream. With another bundle forgotten, the restore exited 0, and 10 of 60 saved frames were recorded as lost.

**The cause.** An index's whole range counted.

**The mend.** A frame that a bundle leaves out must be a member of another, or lost.

**The test.** `TestFramesThatABundleLeavesOutAreNotCovered`.

**The cost.** None.

That left [bug 3121](bug-3121-a-late-frames-bundle-is-forgotten.md): if the late frame's own bundle is forgotten, the others list that frame as lost, and nothing in them says otherwise.
