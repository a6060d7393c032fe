# Bug 3128: the order of its files chose which of two contents a restore sent first

**Found by** a second reading of the archive's mends.

**How it showed.** It was not played on a cluster. Other bytes that are sent under an evicted name can be archived in a bundle of their own, where nothing marks them as the later ones.

**The cause.** `run restore` sent each bundle's frames as they came.

**The mend.** It refuses two bundles that have different, unmarked bytes for one frame, and names both. Marking the later one would not help bundles that are already in archives.

**The test.** `TestTheOrderOfBundlesDoesNotChooseBetweenTwoContents`.

**The cost.** The command keeps every frame's checksum in memory while it checks.
