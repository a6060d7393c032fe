# Bug 900: a keeper that was added together with stores gave an empty catalog

**How it showed.** An independent tester found it. Sites of one store each got two more, and a keeper was added with them. Until the old machines restart they refuse that keeper. Meanwhile it answered the catalog of a run with six saved frames with 200 and no frames,
and `butterfly gaps` exited 0 through it. It also listed no frames, denied the run's bundles, and took an end that was too short, as a keeper that is connected.

**The cause.** There were two. `coversRecords` took it that each record is on a store that answers if fewer than three are silent, which is false of stores that were just added. That is a relative of bug 877.
And only catalogs and single frames asked whether the keeper was `Informed`. Every other answer was content with two locations, however empty their machines were.

**The mend.** Stores that have no incarnation speak for their site only if all its stores have answered, since every cluster has had a store at each site (`heardOtherSite`).
A keeper that is not `Informed` now counts as one that is cut off. Its answers have `Butterfly-Behind`, its listings and denials are 503, and so is a change with `?connected=true`.
That also covers a site whose stores were emptied, and which hears only some of the buffers.

**What we turned down.** The tester proposed that a keeper with no incarnation and two silent stores should give no catalog. That would have taken catalogs from a new cluster that starts with a site dark.

**What it costs.** A new cluster gives no catalog at a site until it has an incarnation, if a buffer and one of the other site's stores are both silent. One machine that is down costs nothing, and nor does a cut.
A keeper that restarts with its site's stores, while the other site and one buffer are silent, gave no catalog before. It now marks its other answers too.

**What is left,** by reading. Such a keeper still tells a buffer the little that it knows of the buffer's streams. If a keeper is added at each site, and a new buffer is sent a moved stream before any old machine has restarted,
that buffer can take other bytes under a used name. Both are then kept and listed, as for any buffer that has lost its disk.

**The tests.** `TestAKeeperThatWasAddedWithStoresShowsNoRunAsEmpty` in lab/e2e, and `TestStoresThatMayJustHaveBeenAddedDoNotSpeakForTheirSite`. Both failed without the mend. The tester's script now holds, and has left lab/known.
