# Bug 3801: a keeper's key can forge a map that no other replaces (open)

The developer who mended [bug 3165](bug-3165-a-keepers-key-revokes.md) found it, by looking for relatives.

**How it shows.** A node takes a keeper's map with the highest serial there is, and then no later one. If that map leaves nodes out, data taking stops until the file `cluster-map` is deleted from every disk.
`TestAnAdminsMapReplacesAnyThatAKeepersKeyHasForged` is expected to fail. It was not played on a cluster.

**Cause.** Only a map's programs and safeguards need a signature. Keepers make the first map, and those that follow edited files, with no admin's request.

**What is left to try.** Every map could need an admin's signature, but a cluster may also be changed by editing its files and restarting. Or a map with a newer signature of the authority could outrank any serial. Buffers and catalogs compare serials too, so that changes every use of one.

**Weighed later, and not built.** A bound on serials by the clock would let a wrong clock keep a node from every new map. A bound on each step, such as a year of microseconds, is passed with 300,000 forged maps, and a node with an empty disk has no serial to step from.
