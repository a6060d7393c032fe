# Opening what the last release stored

**The problem.** Many changes touch what is stored, and every test began with empty disks. Nothing would have shown that an upgrade changes an answer.

**The fixture.** `lab/upgrade/make-fixture.sh` ran f8cda1f's binary through eight runs: a lost frame, a chain of calibrations, a corrected end with a redo, a distrusted worker, a conflict,
a run in its grace, a purged run and an open one. It waited for packs, and restored the ledger. The archive is 200 kB, and has 310 of that release's answers.
The test starts today's `up` on it, asks them all again, checks that each frame lies at the same offset of the same file, undeletes a run, and takes a new one. That took 22 s on three cores.

**Choices.**
- Building the old binary in the test would need the repository's history, and five minutes for packs to be made. So the directory is committed.
- The secrets are left out, and `up` makes new ones, so no certificate runs out. The fixture therefore has no revocation, and no archive.
- The ledger's data has its members' addresses, so the ports cannot be changed. The test gives the cluster a network namespace, and so needs root.
- An answer may gain keys. Those that the release gave anywhere are compared everywhere, so a result that newly says `incomplete` fails the test.

**A wrong turn.** The first script asked for every name that might exist. Each 404 takes a keeper's confirmation, and that would have taken minutes. It now asks for what the listings name.

**An independent check that it can fail.** Three faults were planted, one at a time, with the wait cut to 40 s, and the test failed for each: a table of results that must have the newer columns, an old redo's distrust that is ignored, and a loss record that is read with the wrong number of items.
