# Bug 606: four tests had each lost a case

An independent review found it. Each case went when its test was changed for another reason, as [the list of changed tests](../changed-tests.md) tells. None of them hid a fault of the system.

| The case | Its test now |
|---|---|
| A pass begins just after the only copy of its file at the workers' site has died | `TestAPassBeginsJustAfterItsWorkersOnlyCopyOfAFileHasDied` in lab/e2e has the old order of steps |
| A Python follower waits through a redo | python/tests/test_redo.py strands outputs at one site on purpose, and kills that site. It demands each result once, a redo, and every output's bytes. `store_grace` is ten seconds |
| `any-131443.json` passed with the checker's mend and without it | `TestACorruptOutputStaysSoWhenItsRivalIsDeleted` in lab/sim gives the checker those very steps. The schedule is kept as one more |
| `many-disks.yaml` left CI | It is `scenarios/slow-disk.yaml` again, unchanged, and CI plays it |
