# Bug 512: a download hung with its disk

**How it showed.** An independent review found it. A store's disk hung while a client was in the middle of a 50 MB frame. The disk was taken out of service, but the download neither went on from another copy nor broke off.
The other half of the bug, an archive whose answer stalls, was mended with [bug 109](bug-109-rotten-bundle-passes-the-check.md).

**The cause.** A call to a disk is abandoned when the disk leaves service, but of a `disk.Reader` only the opening was such a call. Its later reads, and its closing, waited for as long as the device did.
The same reader serves workers' inputs, copies for other stores, bundles and scrubbing. A download also kept its disk's turn, so others queued behind it.

**The fix.** Every read of the device by a `Reader`, and its closing, is now such a call (`loadInService` in internal/disk/reader.go). A read that is abandoned keeps its memory and its file until it ends, since the device may still fill that memory.
The download then goes on from the same byte at another store, as it does after any other error.

**The cost.** A goroutine for each read of the device, which was not measured. A reader whose disk has left service now fails, even if that disk could still be read.

**The search for others.** We read the other uses of a disk or of another server by the nodes.

| What | Why it does not wait for ever |
|---|---|
| Writes, marks, notes and the index of a buffer or store | They are abandoned with their disk |
| The file of revocations, and a keeper's note of the ledger's progress | They are written on the side, and nobody waits beyond a request's own limit |
| Calls between nodes, the archive, the issuer of tokens, and the three clients | Each has a watchdog or a time limit |
| A node's own certificate, which it looks at before each handshake | That look has no watchdog. If the disk of the secrets hangs, callers give up on the handshake, and take the node for down |

A worker's scratch disk and a ledger member's disk were not made to hang.

**The test.** `TestAReaderGivesUpOnAHungDisk` hangs a disk in the middle of a copy. Without the fix the reader still waits after twice the time in which a disk is given up.
