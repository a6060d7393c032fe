# Why two sites at once, and why not an existing system

The problem: raw data cannot be taken again, the buffer lasts 90 seconds, and either site may be away for hours.
This comparison is from the systems' documents and issue trackers. Only NATS and XRootD were run, for cost.

| Model | Example | Why not |
|---|---|---|
| Send and forget | EJFAT, ALICE's DataDistribution, CBM's flesnet | They drop data under pressure, by design, and have no second location |
| One site first, then a subscription copies it | Rucio with FTS; ePIC's testbed; CMS and ATLAS | They lean on days of buffer (ePIC plans 72 hours, 2,880 times ours). Halcyon's 240 files a second are seven times FTS's mean rate. Their trackers are full of transfer requests that stick |
| An asynchronous mirror | Kafka's MirrorMaker, Pulsar, MinIO | The acknowledgement means one site. Pulsar's highest-seen deduplication has dropped resent messages silently |
| A synchronous stretch cluster | Kafka or JetStream over three locations | Every byte would go through consensus, and a dark site would leave the readout as the second replica, which it has no disk to be |
| **Both sites at once, repairing each other** | | Either site alone keeps the experiment running, and neither link carries a frame twice |

What we took from them:

- From the Rucio threads: no queue of requests. Work is *should have minus has*, the source is chosen at each try, and the same bytes again are a success.
- From Pulsar's bug: exact sets, never a highest number seen.
- From Jepsen on JetStream: fsync before every acknowledgement, and test with real power loss.
- From CMS: ending a run declares its frame count, or nobody would miss the last frames. And from its doubled outputs: uniqueness at the commit, not at the hand-out.
- From the pilot systems: bench the worker that fails everything; leases in seconds.
- From flesnet: the scheduler sees descriptors, never payloads.

We wrote only what none of them has: custody, the gate, the catalog and the dispatch. Consensus is etcd's, and TLS and HTTP are Go's.
