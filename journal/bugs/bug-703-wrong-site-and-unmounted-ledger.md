# Bug 703: a store at the wrong site, and a ledger member whose disk is not mounted (open in part)

[`cluster create` now refuses the smallest shapes](../an-operator-founds.md), outside a rehearsal.

An independent review found it.

**The ledger member is mended.** It made its directory on the root filesystem and began empty, and what it wrote there was hidden when the disk was mounted. With `mount_check`, a member now refuses a
directory on the root filesystem, and writes nothing. `TestALedgerMemberDoesNotBeginWhereItsDiskShouldBe` failed before. The cost is that a member which is meant to live on the root filesystem needs `mount_check: false`.
A disk that should be mounted inside another disk is not checked.

**The store was at first left open.** lab/known/frames/store_listed_at_the_wrong_site.py loses saved frames with one location. That script runs exactly as it would if the store stood at Corbel, up to the moment of the loss: every file and every
message is the same. The two differ only in which machines the script destroys together. So a rule that refuses the misplaced store, or does not count its copies, does the same to every store that is listed rightly, and then no frame is ever at both sites (B2).
A mend would need a fact from outside the cluster file. We considered these:

- The certificate and the data directory name a location, but for a new store both come from the same line of the cluster file.
- Round trips would tell sites that are far apart. But sites may be close, as they are in every rehearsal, and a busy store is as slow as a far one. Refusing stores on that guess would cost frames.
- A second statement of the location, such as each site's networks in the cluster file, would catch a single slip. That is a new key which every site must fill in, and it was not built.

The procedure for adding a store now asks for its location to be checked. That is no fix.

An independent review found no way to tell the two stores apart either. It read every cluster file that the tests and `up` write, and none starts a member that is now refused.

**The store is mended where sites are apart.** We were wrong about round trips twice. The kernel times a TCP handshake itself, so a busy process does not look far.
And the test need not be how far a store is, but whether it is much nearer to the other site than to its own. That needs no setting, so it is on by default, where a `min_site_rtt` or a list of networks would have been off.

Before a store opens its disks, it times handshakes with up to seven machines of each site. It refuses to start if, three times running, its own site's median is at least 2 ms and ten times the other's.
Addresses of its own machine are not counted, so a cluster on one machine is never refused. `TestAStoreThatStandsAtTheOtherSiteIsFoundOut` has the rule.
It costs up to half a second at each start while a machine of the site is unreachable, and a line in each measured machine's log about a connection that ended before TLS.

**A store that starts while a site is silent** must run, or a site could not restart while the other is dark. It was then not checked until its next start.
It now checks again every 10 s until both have answered, and stops if it is misplaced (`TestAStoreThatStartsWhileASiteIsDarkIsCheckedWhenThatReturns`, which failed first).
Until then its copies count for the wrong site. To count none from an unchecked store would stop all saving at a site that restarts beside a dark one.

**The limit.** Sites under 2 ms apart cannot be told apart, and nor can anything on one machine. Which room a machine stands in then shows in no packet.
The only source is a person, whom the cluster file has asked already. A list of each site's networks would ask again, but sites that near often share their networks.
The refusal has not been tried over a real distance: the kernel that we had cannot delay packets.

## A new store waits, and near sites name their networks

**The window is closed.** We had said that an unchecked store must count, or a site could not restart beside a dark one. That was wrong twice.
A store whose own site answers from nearby needs nothing from the other. And only a new store can be listed wrongly, since a data directory names its location.
So a store with no claimed disk now takes nothing until half of its site's sampled machines are near, or the other site is far, or the other site is silent and one of its own is near.
The half keeps several new stores, all listed wrongly, from vouching for each other. A prompt refusal of a connection counts as an answer, so stores that start together do not wait for each other.
A reviewer saw that a near firewall refuses as promptly, so refusals alone do not outweigh another site that is near. Another saw that many misplaced stores outvoted their keepers, so a site is at least as far as those are.
A store that hears nobody at all loses little by waiting, since one machine alone cannot free a buffer. `TestANewStoreTakesNothingUntilItsPlaceIsKnown` replaces a test that asserted that such a store runs.

**Sites under 2 ms apart** can now have `site_networks`. `init` and `cluster apply` then refuse a store whose address is outside them, and a store with a host name refuses itself. That also ends what was left of bug 1101 for them.

**What remains.** Sites that are that near, and name no networks, are taken on trust, as every rehearsal on one machine must be. lab/known/frames/store_listed_at_the_wrong_site.py is such a case, and still fails.
A store that stands far from both sites is let in, since its copies are not at the other site.

**Bug 1585 came of this mend.** A refusal from another address of the same machine passed for a near machine's, so two new stores on one host waited for each other for good. The independent check's cluster did not start.

## Near sites are no longer taken on trust

A review of the defaults refused the limit above: two stores that cannot be shown to be apart must not make a frame `saved`.

A store of the second site now needs one of four things: `site_networks`; a round trip of 2 ms to the first site; a subnet that it shares with a keeper of its own site and with none of the other's; or to be on one machine with all of its site, as in a rehearsal.
Without any it stops, and names the cure. Sites on one flat network can list their stores' hosts in `site_networks`, and the testbed does.

| Option | Why not |
|---|---|
| Demand `site_networks` of every file | Sites that are far apart need nothing, and their files would break |
| Stop the stores of both sites | An upgrade without the new key would have the buffers fill, and refuse frames. With the first site running, frames are held, or saved by their pins, and `cluster apply` works |
| Stop only new stores | A store that has run for a second beside a silent site is no longer new |
| Let both run, and count no pair | Buffers, keepers, drops and eviction would each need a third kind of copy |

`TestSitesThatNothingTellsApartDoNotBothTakeFrames` fails without the check. It costs a store of the second site one more sample at its start, which takes half a second while the first is dark.

A new store that could not reach the other site still ran. That was [bug 3143](bug-3143-a-new-store-beside-a-silent-site.md).

## Why a cluster on one machine has no mend

lab/known/frames/store_listed_at_the_wrong_site.py starts an ordinary rehearsal, and only afterwards picks a Corbel store to destroy with Ridgeway. Until then no file, packet or clock depends on which store it will pick, or on whether it picks one.
So any program acts in the same way in both cases. To pass, it would have to keep two copies at each site, and the script could then pick two stores. Or it would have to call nothing `saved` on one machine, and `butterfly up` must do that.
