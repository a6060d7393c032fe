# Bug 2215: `cluster show` listed the ledger's old members (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** After the ledger had grown by the manual's steps, `cluster show` listed three members of five, `status` said nothing, and the printed file could not be applied.

**The cause.** Each node takes the members from its own file, so they are not in the digest, and no restart made a new map.

**The mend.** `status` says that the files differ while a keeper's members are not the map's, and the procedure ends with `cluster apply`. Putting them in the digest was rejected, since saved maps list the earlier digests.

**The test** is `TestStatusSaysThatTheMapListsOtherMembers`. It fails without the mend.

**The cost.** One more step in the procedure.
