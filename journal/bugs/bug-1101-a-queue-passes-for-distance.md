# Bug 1101: a store that is rightly listed was told to correct its location (open in part)

**How it showed.** A tester gave every node its own address, and filled a 100 Mbit/s queue towards one site's machines. A store of that site was restarted, and exited:
its own site was 7.3 ms away, and the other 14 µs. With the queue idle, it started. The advice was to correct its location, which would have caused [bug 703](bug-703-wrong-site-and-unmounted-ledger.md).

**The cause.** Three measurements in a row get past a burst, but not past a standing queue.

**The options.** A higher bound than 2 ms would miss more misplaced stores, and a queue can exceed any. Checking only new disks would never catch a store that first started while a site was dark.

**The mend.** The refusal stays, since it costs only time. Its message now names both causes, with the cure for each. `TestAStoreThatStandsAtTheOtherSiteIsFoundOut` asks for that, and failed before.

**The second mend.** A queue can only lengthen a round trip. So a store is now refused only if the other site is also under 2 ms away, which no queue can feign for sites that are further apart than that.
One more case of that test failed first.

**What is left** belongs to the limit of bug 703. Between sites that are under 2 ms apart, a store still does not start while such a queue stands. systemd tries it again every second.

**Weighed later, and not built.** A store that shares a subnet with its own site's keepers only could be let run, whatever its round trips say. But a store that was moved to the other site on a stretched VLAN shows just the same subnet and times. Its copies would then make frames pass for saved, where the refusal costs only time. `site_networks` now ends the refusal as soon as the store's own file has them ([bug 4023](bug-4023-a-store-ignored-its-edited-networks.md)).
