# Bug 3043: replaced stores refused the outputs that their predecessors had

**Found by** an independent test of upkeep.

**How it showed.** A site's stores were 81% full, half of it a later pass's outputs. With new disks of the same size, the refill stopped at 74%, and 12 of 96 outputs stayed at one site. A drain never ended.

**Cause.** A pass's share is four fifths of what the others leave, so it shrinks as frames arrive. Stores held repair's copies to it too.

**Mend.** The share binds only new, pending outputs.

The reserves still bind every output, so a site that is over 85% full takes no later pass's. Otherwise a pass that runs at the larger site would, through repair, take the room that the smaller one keeps for data taking.

**Test.** `TestAPassesShareDoesNotKeepOutItsCommittedOutputs` failed before.

**Cost.** None.
