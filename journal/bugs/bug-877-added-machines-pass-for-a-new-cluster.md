# Bug 877: stores and a keeper that were added passed for a new cluster

**How it showed.** An independent tester found it. Each site had one store and got two more, and a keeper was added with them, all as docs/operations.md says. When the old stores and the buffer restarted, they set all their data aside, and no saved frame could be read.

An independent tester also found that, since the mend of 509 lets any keeper propose, it no longer mattered where the new keeper stood in the cluster file. That is bug 882.

**The cause.** The old machines refuse a keeper that their cluster file does not list, so to the new keeper they were silent. The new stores were empty, and were most of each site's.
That was all that `IsNew` asked, so the keeper began a new incarnation, and the new stores then outvoted the old. The same happened if the old machines were down, whichever keeper was asking.

**The mend.** Any number of empty machines can be added, so no share of them proves anything. But every cluster has had a store at each site. So a cluster is new only if at most one store is silent.
A machine that answers with none of its disks in service used to count as empty, and now counts as silent.

**What we turned down.** To treat a refusal differently from silence would not help while the old machines are down. Nor would asking the ledger, whose members refuse the new keeper too, and may have missed a wipe.

**What it costs, and what is left.** A new cluster with two silent stores has no incarnation until one of them answers. It saves frames meanwhile, and it gave no results in that state before either.
If directories are emptied and the name is kept, two stores that miss it and come back later now bring their runs back, as a whole site's always did. Before, they were set aside if they were a minority.
If only one store still has the cluster's data, and it and the buffers are silent, it can still be set aside. That is bug 704.

**The test.** `TestAddedMachinesDoNotPassForANewCluster` adds up to four machines to each location, with the old ones silent or without their disks.
