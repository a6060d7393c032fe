# Twelve gigabytes a second, again

**Problem.** The [first play](twelve-gigabytes.md) at Halcyon's rate failed, and a [tenth of it](a-thousand-machines.md#a-tenth-of-12-gbs) has since passed. The testbed now gives at most 500 hosts, where small-hosts.yaml was laid out on 731. We had 466 core-hours, which is one play.

## The questions that only more machines can answer

1. Does a host with more cores move more through its tunnel? That decides between few large hosts and many small ones. Eighteen hosts answer it.
2. Does 12 GB/s pass?
