# Bug 1101: a store that is rightly listed was told to correct its location

**How it showed.** A tester gave every node its own address, and filled a 100 Mbit/s queue towards one site's machines. A store of that site was restarted, and exited:
its own site was 7.3 ms away, and the other 14 µs. With the queue idle, it started. The advice was to correct its location, which would have caused [bug 703](bug-703-wrong-site-and-unmounted-ledger.md).

**The cause.** Three measurements in a row get past a burst, but not past a standing queue.

**The options.** A higher bound than 2 ms would miss more misplaced stores, and a queue can exceed any. Checking only new disks would never catch a store that first started while a site was dark.

**The mend.** The refusal stays, since it costs only time. Its message now names both causes, with the cure for each. `TestAStoreThatStandsAtTheOtherSiteIsFoundOut` asks for that, and failed before.

**What is left.** A store does not start while the queue to its own site is at least 2 ms, and ten times the other site's round trip. For sites that are 20 ms apart, that is 200 ms.
