# Bug 3945: an evicted run in its grace was not repaired

**Who found it.** An independent test of runs' lives.

**How it showed.** An evicted run was deleted, and a store of the other site got a new disk. Its frames stayed in one location, and the site stayed behind, until the purge. After `--skip-archive-check`, an emptied archive went unnoticed, and `status` said that both sites were up to date. One more loss then took a run that could still be undeleted.

**Cause.** The archive's survey left out every deleted run, the scrub left out one whose check was skipped, and stores took no deleted frame back from an archive.

**Mend.** Until its purge, a run is scrubbed, and the survey has those of its archived streams that a site or an archive has lost a part of. They are audited, recalled and copied as any others.
Its other streams stay out, so a run that was deleted with the check skipped is not archived after all. Pins, recalls and passes bring nothing of it back, and nothing of it is evicted.

**Cost.** What is recalled for repair keeps its room until the purge.

**Test.** `TestAnEvictedRunIsRepairedInItsGrace` fails without the mend.
