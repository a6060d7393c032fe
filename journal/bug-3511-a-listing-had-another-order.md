# Bug 3511: a copy was listed in another order (partly mended)

**Who found it.** An independent test of [the program's view](the-programs-view.md).

**How it showed.** Without an overlay, `glob.glob(...)[0]` gave another file in each task.

**Cause.** A directory's names were made in the order of a Go map, and a tmpfs lists them by their age.

**Mend.** They are made in sorted order, so tasks on like disks agree. The order is still the scratch disk's own, and not the source's, as after `cp -r`.

**Test.** `TestViewListsADirectoryAlikeForEachTask` failed first. `TestACopyIsListedInItsSourcesOrder` is expected to fail.

**Cost.** A sort for each listing.
