# Bug 2405: a rehearsal's directory brought its map into the real cluster (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A keeper started on a directory from a rehearsal with the same names, but other secrets and addresses. Every node took that map, and 13 of 20 frames were refused.

**The cause.** A saved map was believed, and the later serial wins. Saved revocations were believed in the same way.

**The mend.** Both files name the authority under which they were saved, and a node passes over another's. The files of earlier releases are believed, and are saved again with the name at once.
Refusing to start was rejected, since new secrets on the old disks are the cure for a stolen authority. The ledger then still has the map.

**The test** is `TestWhatWasSavedUnderAnotherAuthorityIsNotBelieved`. It failed first.

**The cost.** One more field in each file.

**What was left** is [bug 3164](bug-3164-another-foundings-map.md).
