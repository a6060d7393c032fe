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

**What was left.** If neither life of the buffer had heard from both sites, and the two contents went to different stores, then no machine saw both arrive, and the clocks still decided.

**Why no rule can order them.** Take two histories, in both of which the keepers and the ledger are down, and the sites are up in turn and never together.
In the first, a buffer gives A to Ridgeway, loses its disk, and gives B to Corbel. In the second it gives B to Corbel, loses its disk, and gives A to Ridgeway.
No message and no disk leads from the earlier half to the later, so each machine ends with the same bytes in both, apart from what its clock read. Clocks may be wrong by any amount (P24), so those can be the same too.
A rule must then serve the same content in both, and is wrong in one. It cannot refuse the later frame, since to the buffer that is a new frame with one site dark, which must be taken (P1, P22).
To serve neither would make a saved frame unreadable.

The script is narrower than this, since its ledger stays up. Keepers could put a buffer's lives in order there, which would help only while they and the ledger answer. That was not built.

**No clock chooses.** That proof assumed that a keeper must serve one or none. It can say that it does not know. A GET now answers 409 with the checksums, and `?checksum=` gives either.
`frame.FirstContent` is the rule. Two contents that were both vouched for, as in two runs that share a number, get 409 too. `TestNoClockChoosesBetweenTwoContents` fails without the mend.

A store that saw both arrive used to show that only by moving the later one's time, which looks the same as a clock. It now marks the copy. An origin has no spare bit, so the mark is the one
combination that no buffer gives. Our first draft took the buffer's `Again` for that mark. That was wrong: the first bytes get it too when they are repeated.
A conflict that an older build ordered by the time alone now gets 409. The mark changes the copy's intake, so a deletion that did not see that very copy spares it.

Without a vouched content, both sites must answer, since each may have seen another order.

**Bug 1030,** which [has been mended](../doubt.md) since. Only a GET is told. A pass's result may be of either content, and a listing, a bundle's order and so a restore still go by the time. `gaps` and `verify` name the conflict.
Failing those would leave the frame with no result for ever, unless an operator can choose a content, and that choice belongs in the ledger. The last part of the test above is expected to fail.
