# Bug 103: bytes from a slow clock displaced a saved frame's

**How it showed.** A buffer's machine was replaced by one whose clock was five minutes slow. With no keeper to ask, it took other bytes under a saved frame's name, and both sites then served those.

**Cause.** The contents of one name were ordered by when they had closed, and two lives of a buffer need not agree on the time.

**Fix.** Two facts that need no clock come first.

- Each copy carries an origin, which says whether its buffer could vouch that the name was new. It can once a keeper at each site has told it the history of its streams. Of several contents, only the first can have been vouched for.
- A store puts bytes that come from a buffer after any others that it has under the name. If stores still end with different orders, because the same bytes entered twice, the audit moves the loser back.

**Tests.** `TestBytesFromASlowClockDoNotDisplaceWhatAStoreHas`, `TestBothContentsOfANameReachBothSitesWhileTheRunIsLive`, whose second buffer now has a slow clock, and `TestStoresWithTheSameContentsComeToServeTheSame`.

**Cost.** Nine bytes more for each frame's copy in messages and trailers, and five in index pages. The `closed` of a losing content may be later than its buffer said.

**A bug in that fix.** The origin was at first a seventh item of a copy, which an older build refuses. An independent review started a new buffer beside old stores: no frame was saved, the buffer filled, and the alarm blamed the uplink.
A new version of the protocol would have been clearer, but an upgraded store must be refilled from old ones. The origin is now a CBOR tag, which an older build passes over. `TestABuildWithoutOriginsReadsACopyThatHasOne` failed before.

**What is left.** If neither life of the buffer had heard from both sites, and the two contents went to different stores, then no machine saw both arrive, and the clocks still decide. Both are kept and the conflict is listed. `scripts/known-bugs 103` shows it.
