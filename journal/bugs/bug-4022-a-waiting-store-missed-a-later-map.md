# Bug 4022: a waiting store never heard of the `site_networks` that it asked for

**Who found it.** A developer, by reading. It was then played on real processes, in two network namespaces.

**How it showed.** A new store could not reach the other site. It waited, and its log advised `site_networks`. Forty seconds after `cluster apply` had added them, it still waited.

**The cause.** The store checked its place by the map that it had at its start. And it did not listen yet, so no keeper could hand it another.

**The mend.** Each check goes by the newest map. While it waits, the store asks for maps every 30 s, as a worker does that has lost its keepers.

**The test.** `TestAWaitingStoreHeedsALaterMap` in internal/store. On real processes, the store was ready within those forty seconds.
