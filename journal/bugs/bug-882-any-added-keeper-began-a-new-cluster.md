# Bug 882: any keeper that was added with stores began a new cluster

An independent tester found it in the mend of [bug 509](bug-509-one-machine-down-at-a-first-start.md), which let any keeper propose an incarnation. The old machines set all their data aside, and none of six saved frames could be read.

It had the same cause as [bug 877](bug-877-added-machines-pass-for-a-new-cluster.md), which needed the new keeper to be listed first. That file has the fix, its test and its cost. The tester's script holds with the fix.
