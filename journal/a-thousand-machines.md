# A thousand machines

**Problem.** The brief asks for 1,000 machines, and no version had run on more than 260. A play costs about 400 core-hours, mostly in starting the hosts, so it has to work the first time.

## The questions that only more machines can answer

1. Do 1,000 real nodes found a cluster and pass at all, and do the 720 of small-hosts.yaml? Their processes need more memory and cores than one machine had free, so they are played many to a host, on 15 hosts.
2. Does small-hosts-tenth pass over real packets, on hosts of two cores?
3. Does true-rate-6 pass with its three slow hosts, once a byte is cheaper?
4. Do the 1,000 nodes pass with a machine each?
