# Bug 2501: one keeper's key redirected the archives (mended)

**Who found it.** An independent reading of the limits that the journal admits.

**How it showed.** With a keeper's key and no token, the map in etcd was replaced. The next run went to other archives and was evicted, and `status --check` exited 0.

**The cause.** Only workers looked at a map's signature, and only for programs.

**The mend.** Each keeper judges the map's archives, eviction and grace for itself. [safeguards.md](../safeguards.md) has the design, and what a keeper's key can still do.

**The tests.** `TestAKeepersKeyLoosensNoSafeguard` tries eight forgeries, each also after a restart. `TestEveryWayToChangeTheArchivesIsChecked` has an `apply` without the authority's key refused. Both fail without the mend.

**The cost.** `cluster apply` needs `authority.pem` for such a change. A keeper parses one or two more files for each new map.
