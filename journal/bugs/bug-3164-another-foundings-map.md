# Bug 3164: a keeper spread the map of another cluster with the same name and secrets

The developer who mended [bug 2405](bug-2405-another-clusters-map.md) found it.

**Cause.** The later serial won, and a map did not say from which founding it came.

**Mend.** Each map carries the serial of its cluster's first. A node that has a map takes one of another founding only from a keeper whose ledger has that founding.
A keeper whose own map is of another founding than the ledger's writes it there only if machines in two locations go by it, as before `ledger recover --join`. Otherwise it gives the ledger's map a later serial, and so takes that.
The disks' incarnation was not used, since a node needs its map before it can learn that.

**Test.** `TestTheMapOfAnotherFoundingIsNotTaken` was expected to fail.

**Cost.** One number in the map. Two clusters that 0.1.0 founded both have none.
