# Bug 4023: a store ignored the `site_networks` of its edited file

**Who found it.** A developer, by reading. It was then played on real processes, in two network namespaces.

**How it showed.** The store of [bug 4022](bug-4022-a-waiting-store-missed-a-later-map.md) was restarted with a file that had `site_networks`. It went on waiting.

**The cause.** A node takes the addresses of its edited file before any map has them, but it did not take the networks that they are in.

**The mend.** It takes those too. A file that has none leaves the map's in force.

**The test.** `TestAStoreIsPlacedByTheNetworksOfItsEditedFile` in internal/clustermap. On real processes, the store was ready after its restart.
