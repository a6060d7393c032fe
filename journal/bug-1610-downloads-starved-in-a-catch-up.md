# Bugs 1610 and 1611: downloads starved while a site caught up

**How it showed.** bad-disks.yaml failed once in CI, at 7aaca52d, and its report was cut from the log. So **we do not know that this was that failure.** Three more plays of it passed.
A variant with a dead disk at each site and three short cuts then failed on promise 3: a site had listed a frame, and did not serve it within the observer's five seconds.

**Cause.** A store's gate holds users' downloads to their share while a filling buffer waits for a late copy. Copies are also late when only the link is short. The store is then nearly idle, and a share of what it moves is next to nothing.
With a timer in the gate, downloads waited there for 5.0 s, which is the observer's limit, in three plays of cut-down variants, and for 2.5 s in a fourth.

**Fix.** Downloads also get an eighth of what the store's network has shown that it can spare. In seven plays with that, of six scenarios, the longest wait at the gate was 0.7 s.
A site that has been cut off has given its workers nothing to read, so its meter had faded to nothing. It now keeps the last speed that it saw.

**1611** was found by reading. A write that several small copies share went to the page cache, and still counted as a sign that the device works. That could hide a hung disk. Only a direct write counts now.

**Tests.** `TestDownloadsGetAPartOfWhatIsSpareWhileABufferWaits`, `TestAnUnusedNetworkStaysAsQuickAsItWas` and `TestOnlyADirectWriteShowsThatTheDeviceWorks`.
`scripts/drills` now ends with each failed drill's whole verdict, so that a cut log keeps it.
