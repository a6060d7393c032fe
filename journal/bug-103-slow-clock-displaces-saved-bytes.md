# Bug 103: bytes from a slow clock displaced a saved frame's

**How it showed.** An independent review found it. A buffer's machine was replaced by one whose clock was five minutes slow. With no keeper to ask, it took other bytes under a saved frame's name, and both sites then served those.

**Cause.** The contents of one name were ordered by when they had closed, and two lives of a buffer need not agree on the time.

**Fix.** Two facts that need no clock come first.

- Each copy carries an origin, which says whether its buffer could vouch that the name was new. It can once a keeper at each site has told it the history of its streams. Of several contents, only the first can have been vouched for.
- A store puts bytes that come from a buffer after any others that it has under the name. If stores still end with different orders, because the same bytes entered twice, the audit moves the loser back.

**Tests.** `TestBytesFromASlowClockDoNotDisplaceWhatAStoreHas`, `TestBothContentsOfANameReachBothSitesWhileTheRunIsLive`, whose second buffer now has a slow clock, and `TestStoresWithTheSameContentsComeToServeTheSame`.

**Cost.** Nine bytes more for each frame's copy in messages and trailers, and five in index pages. The `closed` of a losing content may be later than its buffer said.

**A bug in that fix.** The origin was at first a seventh item of a copy, which an older build refuses. An independent review started a new buffer beside old stores: no frame was saved, the buffer filled, and the alarm blamed the uplink.
A new version of the protocol would have been clearer, but an upgraded store must be refilled from old ones. The origin is now a CBOR tag, which an older build passes over. `TestABuildWithoutOriginsReadsACopyThatHasOne` failed before.

**What is left.** If neither life of the buffer had heard from both sites, and the two contents went to different stores, then no machine saw both arrive, and the clocks still decide. Both are kept and the conflict is listed. `scripts/known-bugs 103` shows it.

**Why no rule can order them.** Take two histories, in both of which the keepers and the ledger are down, and the sites are up in turn and never together.
In the first, a buffer gives A to Ridgeway, loses its disk, and gives B to Corbel. In the second it gives B to Corbel, loses its disk, and gives A to Ridgeway.
No message and no disk leads from the earlier half to the later, so each machine ends with the same bytes in both, apart from what its clock read. Clocks may be wrong by any amount (P24), so those can be the same too.
A rule must then serve the same content in both, and is wrong in one. It cannot refuse the later frame, since to the buffer that is a new frame with one site dark, which must be taken (P1, P22).
To serve neither would make a saved frame unreadable.

The script is narrower than this, since its ledger stays up. Keepers could put a buffer's lives in order there, which would help only while they and the ledger answer. That was not built.
