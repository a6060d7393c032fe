# Bug 208: a listing left out what a silent store had

**How it showed.** With one store down, WebDAV listed 45 of 60 frames, so a recursive `gfal-copy` was short and exited 0. `export` wrote 15 saved frames without a size or checksum.

**Cause.** A keeper listed what its own site's answering stores had, although it serves the rest from the other site.

**Fix.** `keeper/listing.go` lists from both sites, the nearer first, and holds the listing to what is due. That is every frame that is saved or has left its buffer. In the WebDAV tree
it is also every committed output, and every frame of a run that has ended. If one that is not lost is left out, the answer is 503. `?local=true`, which `Client.At` sets, still lists one site's own disks.
A manifest is refused if a saved frame has no checksum.

**Test.** `TestAListingIsWholeOrFailsWhileStoresAreDown` in lab/e2e.

**Cost.** A listing may ask stores at the other site. While some frame has no copy within reach, its stream cannot be listed, so `export` and `get --dir` of its run fail. The other frames can still be fetched by name.
