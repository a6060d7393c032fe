# Bug 7040: an owner who discards can fill the stores, whatever the quota

*It was a cost of a mend of [bug 3421](bug-3421-keepers-key-removes-outputs.md), and went when we took that back. No release had it.*

**How it shows.** An owner with a quota of 50 MB makes 40 MB of outputs, discards them, and does so again. Each site has 600 MB. In three runs the owner's ninth to eleventh pass stalled, with 19% to 21% of the stores free. The one reason that was read was the 15% that a store keeps for data taking, which stops everybody's later passes.
With an admin's discard after each of the owner's, 79% stayed free after sixteen passes. Before that mend, 82% did with no admin.

**Cause.** An owner's discard gives the quota back, and frees no room. That mend counts on the owner's share of the room to bound the rest, but `EnforceQuotas` exempts every owner with `output_bytes` from that share. So an owner with a quota can take more than one without.

**Cure, while it lasted.** An admin ran the discards that `butterfly owners` listed.

**Tried.** We ended the exemption once an owner's kept and discarded outputs together reach the quota. The owner then stalled at the share, with 27% and 29% free. That is too little gain for a change to the keeper, since the share itself is loose ([bug 7041](bug-7041-an-owner-takes-more-than-half.md)).
Counting discarded bytes against the quota would bound them, but an owner would then wait for an admin.

**Test.** `TestQuotasStopAnOwnerUntilTheyDiscardOrAreRaised` demands that an owner's discard frees the room.
