# Bug 208: a listing left out what a silent store had

**How it showed.** With one store down, WebDAV listed 45 of 60 frames, so a recursive `gfal-copy` was short and exited 0. `export` wrote 15 saved frames without a size or checksum.

**Cause.** A keeper listed what its own site's answering stores had, although it serves the rest from the other site.

**Fix.** `keeper/listing.go` lists from both sites, the nearer first, and holds the listing to what is due. That is every frame that is saved or has left its buffer. In the WebDAV tree
it is also every committed output, and every frame of a run that has ended. If one that is not lost is left out, the answer is 503. `?local=true`, which `Client.At` sets, still lists one site's own disks.
A manifest is refused if a saved frame has no checksum.

**Test.** `TestAListingIsWholeOrFailsWhileStoresAreDown` in lab/e2e.

**Cost.** A listing may ask stores at the other site. While some frame has no copy within reach, its stream cannot be listed, so `export` and `get --dir` of its run fail. The other frames can still be fetched by name.

**An independent review** found that the fix had made three faults, which are mended.
A listing of a live run now and then failed with nothing wrong, since a keeper can hear that a frame is saved before it hears of the copy. Every listing now waits up to 3 s for that, as WebDAV's did.
Frames that were only on a buffer's failed disk counted as stored, so `export` failed where it had listed them as `unknown`. `TestALiveRunCanAlwaysBeListed` in lab/sim failed for both.
And `get --dir` fetched nothing of a stream that could not be listed. It now goes by the catalog alone, and so fails only when it comes to the frame that is out of reach.
