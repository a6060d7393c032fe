# Bug 704: a disaster is taken for a wipe, or a wipe for a disaster (open in part)

This has ended, and its scripts are gone: [an operator now founds a cluster](../an-operator-founds.md).

[The founding](../founding.md) has since replaced what this entry describes, and its scripts.

**How it showed.** An independent review found it in the documents. It has two halves.

**Survivors are set aside.** A new incarnation was drawn once most machines of two locations, and any one store of each site, had answered with empty disks.
So if the readout, Ridgeway and one store at Corbel were lost, and Corbel's other stores started last, all that was left was set aside.
Now half of each site's stores must have answered. `TestASitesSurvivorsAreWaitedFor` shows it. It costs no availability, since frames are saved without an incarnation, and a new ledger waits for every store anyway.

That leaves the case in which half the stores of both sites are empty. To wait for every store would only move the harm: a wipe that missed one machine would then bring all the old runs back.
The survivor of such a disaster and the machine that missed a wipe have the same bytes, and so have all the others, so no rule on the disks can serve both. The scripts of the two cases empty the disks by the same function.
Nor can the cluster wait for somebody to say which it was, since it cannot know that the silent machine has anything, and a new cluster must start with one machine down. The data is kept, and [operations](../../docs/operations.md) says how to put it back.

**An old run joins today's.** If a whole site missed a wipe that kept the name, its frames fill the gaps of today's run of that number, and its deletion applies.
Where the two runs have a name in common, or both were opened and the old one had ended, the run is found mixed or [reused](bug-215-old-results-pass-for-todays.md), and its passes stall. Under an old deletion, today's frames are kept as late, with an alarm.
Otherwise the disks are exactly those of one run whose first frames are at one site, and whose later ones were taken after the other two locations were lost.
A second opening does not tell the two apart: emptied machines know of no open run, so whoever goes on after that disaster repeats `run start`, with the very request that would begin a new run.
Only the operator's intent differs. After the disaster the frames must be joined (B2), and processed with nobody's help (B6, P23), so a rule can neither keep them apart nor stall.
A wipe that changes the cluster's name has neither fault.

**Review.** An independent review added the rule on two openings, and found that the documented way back from a false new cluster could empty a buffer's only copies. It now says to fetch those first.
The rule on half the stores held, but at a site of two stores it changes nothing.

## After `--join`, the older run's end no longer stands

A join that found a number used twice stalled the run's passes, but kept the end from before the disaster. Once the stall was accepted, `wait` called today's open run complete.
Such a join now reopens the run, unless the joined machines have ended it too. `TestAnOldRunsResultsDoNotPassForTodaysAfterAJoin` demands that. The cost is one more `run end`.

**The two runs do become one, and must.** A frame's name is its run, stream and number, and senders hold acknowledgements under those names, so neither run can be given another number. To keep them apart, do not join: `salvage` one side, and send it under a new number.
