# Bug 513: with a site dark, two restarted members stop the results (open)

[`cluster create` now refuses the smallest shapes](../an-operator-founds.md), outside a rehearsal.

**How it showed.** An independent review found it. Corbel was dark, and two of the readout's three members restarted together with their own disks. Six of nine members ran, and nothing was committed until Corbel returned.
Frames are still saved, and no answer is wrong.

**The cause.** Every start is taken for a loss of memory. The two need five witnesses, and only four members have kept running.

**Why no safe mend exists for a crash or a power cut.** Call the two X and Y, and compare two histories.

1. Corbel goes dark. X and Y crash, and return with their disks.
2. Corbel, X and Y are cut off from the other four. They are five of nine, so they elect a leader and commit results, which Corbel's keepers back up at Corbel and show. Corbel goes dark. X and Y crash, and return with their disks as they were at the cut.

The second is within the promises: only one location has old disks, and nothing is destroyed at the other two. In both, the six that run have the same disks, and the four have heard the same messages. So have Ridgeway's keepers and stores, if the cut took in the whole site.
Any rule that goes on in the first history therefore goes on in the second, and gives a second result to each frame that Corbel has shown.

| A way out | Why not |
|---|---|
| Trust a disk that looks sound, or that has a note of a clean stop | An old copy has the same note |
| Ask the keepers, or the stores' backups | All that know are at Corbel |
| Let each commit wait for six members | A dark site and any one machine would then stop all commits |
| Go on if the two were away for less than an election | A handover of the lead takes no such time, and a start takes longer |
| A counter that cannot be rolled back, as in a TPM | It would do. Butterfly cannot assume that hardware |

**What could be mended, and was not.** The script stops the two cleanly, and the proof does not cover that. A member that stops could leave its last term and entry with the members that keep running. On its return they could vouch for a disk that matches,
if no later life of it has surveyed any of them. That is a second way to become current, and needs its own argument and its own play in the model. It was not built, since a mistake in it is a second result.
The documented restart, one member at a time, does not meet the bug, unless a location has only one. Any restart then waits while another member is down or revoked.

**The tests.** `TestTwoRestartsBesideADarkSiteLookLikeLostCommits` plays both histories on real raft, and demands that the six members report the same in both.
`lab/known/results/ledger_waits_for_dark_site.py` shows the wait, and is expected to fail.
