# Bug 893: one keeper split the vote for a new cluster's incarnation

An independent tester found it in the mend of [bug 509](bug-509-one-machine-down-at-a-first-start.md).

**How it showed.** A new cluster was started without one buffer, and one store was restarted at the moment of the first proposal. Frames were saved, but had no results until that buffer ran.

**Cause.** A keeper drew a new proposal at each try. The store that had missed the first backed a later one, for as long as it ran. Neither had a quorum, and a tie is broken only when every machine answers.

**Fix.** A keeper first asks what is backed, and proposes the commonest. Safety does not rest on what is proposed.

**Test.** `TestANewClusterGivesResultsThoughAStoreMissedTheFirstProposal` in the simulation failed first.

**Cost.** A first start takes one more round trip, or one more second if a machine is silent. The first proposals of two keepers can still cross, and may then need every machine to answer.
