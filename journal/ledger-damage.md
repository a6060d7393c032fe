# A member with damaged files

**Problem.** A member with a bit flipped in each file died of a segmentation fault (F8 in [the independent check](../docs/verification.md)). Our first guess was a wrong offset. The dump says
otherwise: bbolt's check had found the damage and said so, and its goroutine went on reading while we unmapped the file. A wrong offset would be a fault there too, and a wrong page number an endless loop. Reading etcd showed worse than the crash. Its database has no checksums,
yet it takes from there the list of voters and its place in the log, and the members' comparison covers only the keys, a minute later.

| Option | |
|---|---|
| Leave the file mapped | Mends this crash and no other |
| Check in a child process | Catches every crash, needs a time limit for the loops, and a wrong value passes |
| Start blank after two crashes in a row | One bad entry in the log would empty every member |
| **Read the pages with bounds, and seal each commit** | Finds wrong values too. The risk is a wrong seal, with which a power cut would empty every member at once |

Only the last was built. Against its risk, the seal is written in the commit that it covers, a database with no seal is accepted, and every fault story now demands that nothing was set aside.
In 50 rounds of `TestNoMomentOfDeathLooksLikeDamage`, 1,000 images of a running member and 100 cold starts all passed.

**Cost.** With 100,000 revisions in 207 MB, the size that a run at 50 times the rate reaches: 0.1 ms a commit; 160 ms for each of the few commits of a compaction, which sum everything again; 0.3 s at a start. Measured once, on a busy machine.

**What the tests found** in the first versions:

- The seal left the revisions out while a compaction was under way, to save that time. With compactions several times a second, 4 images in 40 had no whole seal, and one of 180 damaged members came back without an
  acknowledged write. We did not keep its files, so the link is inferred. Since then 210 have come back right.
- Damage to the seal's own name, or to the list of buckets, passed for a database that has no seal (15 in 300,000, and 2 in 200,000).
- By reading: the log's checksums leave out a record's type, and a vote read as an entry has a member's ID for its term. Terms must now rise, and be sane.
