# Bug 2005: `run delete` purged a run that `retention` had never archived (mended)

**Who found it.** An independent test of the archive.

**How it showed.** The file had `retention` and no `archive`, and both archives refused everything. `run delete` exited 0, and after the grace 20 of 20 frames were gone.

**The cause.** Only the older key made a demand of a deletion.

**The mend.** `Config.Demand` names every archive of the file, and the deletion, the keepers' proposals and the purge all go by it. For each stream, the keeper lists the copies in both sites' stores.
A keeper of each site then reads that site's manifest, finds every frame and checksum in it, and checks every bundle as an eviction does. The deletion names only those copies, and those in the manifests, so an evicted run needs no recall.

| Rejected | Why |
|---|---|
| Believing the run's record | The archive may have lost the bundles since |
| One keeper checks both archives | A site's credential may be only on that site's machines |
| Looking for the bundles that `butterfly bundles` lists | A run that was copied before it settled has others, and an evicted one has no list |
| One archive of the two is enough | The run would then be in one location |

**The test** is `TestEverySitesArchiveGuardsADeletion`, in lab/e2e. It failed first.

**The cost.** With `retention`, a deletion reads back the bundles that are on disk, and needs a keeper at each site. If a manifest is only on tape, the command has it staged, and must be repeated. A deletion in its grace at the upgrade must be repeated too.
