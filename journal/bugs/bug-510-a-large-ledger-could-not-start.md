# Bug 510: after two dark days, a ledger member ran out of memory at every start

**How it showed.** An independent review found it. With 2.2 GB of packs waiting for Corbel, a member with the advised 2 GiB died at each start. The file did not shrink afterwards, so it stayed that way.

**The cause.** The check for damage read the whole database into memory. And bbolt, which keeps that file, never gives free pages back.

**The mend.** The check maps the file, as etcd does, so the kernel can drop its pages. It first reads the file through in small pieces, so that a disk's error is still an error, and neither a crash nor proof of damage.
At a start, a database that has passed the check and is mostly free pages is replaced by a copy without them. If there is no room for the copy, the member starts with the old file.

**What we turned down.** The ledger still grows on disk while a site is dark, by about 1 GB a day. It would stay small if packs left it once one site had them. But the ledger is what keeps those results in two locations.
If the dark site returned and the other were destroyed before repair had copied the packs, committed results would be lost. Room on a disk is the lesser price.

**What it costs.** A start reads the file once more, and walks its pages once more. A file shrinks only at its member's next start, and until then its free pages are used again.

**The tests.** `TestADatabaseIsCheckedWithoutBeingHeldInMemory` and `TestAMemberGivesBackFreePagesWhenItStarts`.
