# Bug 605: the checks could not see an overload

An independent review found it.

**Cause.** The simulation's disks had no speed, and it excused a late result near almost any fault. The drill's judge took a store with a slow disk for one that can write nothing, and so excused every refusal.

**Fix.** `Setup.DiskSpeed` gives the simulation's disks a rate, and its check of promise 6 counts two writes a frame against that. A fault puts a result's deadline off by the time that it lasts, and no more.
`TestSlowDisks` gives the disks of random schedules a speed, and CI plays the cut and the sag of `scenarios/busy-disks` on real processes.
The drill's judge counts slow disks for what they can write.

**Tests.** With these, the simulation showed bug 301 before its fix. The judge has two new stories, of a refusal beside disks that are quick enough and beside disks that are not.

**The three reasons.** That still let any fault excuse its own length, though it had struck only one store of six. Four times a second the simulation now notes, from the machines as they truly are, which waiting frames
no site has the means to process. It takes a running worker, a keeper of its site that reaches the ledger's majority, and a sound copy within that worker's reach. Only that time is excused, with the 5.5 s
that its end takes to be noticed, and never more than before. lab/sim/excuses.go has the rule. At first it also excused a frame that was seen on its way to its buffer, which its own test caught. It draws nothing from the seed, so no schedule plays otherwise. `TestOnlyALackExcusesALateResult` has a fault of each sort.
