# Bug 2001: senders forgot frames that one buffer alone had

**How it showed.** An independent test of the clients found it. With both sites taking frames, a wiped buffer cost 9 of 24, and `send` exited 0. Python also forgot five frames that it knew were lost.

**Cause.** Each sender dropped its oldest frame whenever memory was short.

**Mend.** See [the senders' contract](../senders-contract.md). A frame's bytes may go only in an outage of both sites, and never while it is being sent again. Otherwise the readout is held back. Python's `send` without `block` cannot wait, so it hands frames that are known to be lost to `on_unsent`, or else raises `QueueFullError`.

**Test.** `test_it_forgets_nothing_while_the_sites_are_taking_frames`, and the three after it, in python/tests/test_vouching.py.

**Cost.** A source that is faster than the sites now goes at their pace once its sender's memory is full.
