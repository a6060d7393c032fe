# Bug 2408: a store that a keeper had never heard had no grace

**Found by** an independent test of the core.

**How it showed.** After a site's power cut, one store booted 20 s late. 100 of 300 frames were fetched again, and stayed twice at the site. On stores that were 70% full, a later outage then had 7 of 33 frames refused.

**Cause.** There were two. Repair took a store of its own site that it had never heard for an empty one. And nothing ever dropped a second primary copy.

**Mend.** The site's own unheard stores go by the rule of [bug 2013](bug-2013-a-restarted-keeper-trusted-a-pin.md). Within their grace, only what workers wait for, or what those stores cannot have, is fetched.

Of two primary copies at a site, the better home's stays. The other store first turns its own into an extra copy, and only then has its witnesses vouch. So two stores that are each told to drop cannot rest on each other: at worst both become extra, and repair makes one primary again.
An order by the stores' names would need no such step, but it would empty the same stores every time. An order by homes is not safe, since two stores may have different maps.

**Tests.** `TestARestartedKeeperGivesAnUnheardStoreItsGrace` and `TestOfTwoPrimariesOnlyTheHomesStays` failed before.

**Cost.** If one store was wiped before the keeper started, and another has never answered it, the wiped one's frames wait out that grace too.
