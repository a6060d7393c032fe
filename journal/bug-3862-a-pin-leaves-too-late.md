# Bug 3862: a pinned frame leaves a crowded buffer too late for its deadline (open)

**Who found it.** Seed 79 of `TestFullBuffersOnShortLinks`, one of 450. It passed at `b3d45426`, and the later mends of the link and the split redrew its timing or bred it.

**How it shows.** The readout is cut off for 26 s, beside two sagging links. A frame that was pinned at 6 s reaches no site until 95 s, and its result is 1.7 s late.

**Cause.** By reading: pinned frames give way in a crowded buffer for two thirds of the deadline, and the last third can be too short for all of them to cross. The mend of bug 301 may keep a buffer crowded for longer.

**No mend was tried.** The time could be worked out from the pinned bytes and the sites' pace.

**Test.** That seed is expected to fail. It is then played again with a longer deadline, and must keep every other promise.
