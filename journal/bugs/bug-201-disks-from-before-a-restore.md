# Bug 201: a disk from before a restore replaced the restored ledger

**How it showed.** After `ledger recover`, one member came back with its old disk, won an election, and results stopped. With a whole site's old disks, shown results vanished or were made a second time.
Members could panic with "need non-empty snapshot".

**Cause.** Every founding of the ledger had the same raft identity and counted terms from 1. The old log had the higher terms, so the guard took it for the best.
We read the panic from raft's code as the same fault: a member acknowledges an index beyond the end of the leader's log, and the leader tries to send a snapshot that it does not have.
Keepers checked a ledger only against backups of that same ledger, which an old one passes.

**Fix.** The first member draws a random number when all members are new, and it becomes the upper half of every term. The guard ignores messages of another founding, and counts its members as blank.
Such a member sets its data aside once most members are current. The marks beside each backup now name the ledgers that were replaced, and a keeper refuses and closes those.

We first thought of etcd's cluster token. That must be agreed before etcd starts, which needs a second protocol, and a file that can be parted from the data.

**Tests.** `TestModelWithDisksFromBeforeARestore` and two stories in `guard`, `TestADiskFromBeforeARestoreIsSetAside` on real processes, `TestALedgerThatWasReplacedIsRefused`,
and `TestALedgerFromBeforeARestoreIsNotTakenUp` in the simulation.

**Review.** An independent review read the guard for a blank member between two foundings, a founder that crashes, a member that is missed in a restore, and a restore that is repeated. It found no fault.

**Cost.** A first start takes one more survey, 0.1 s. An existing ledger goes on as it is. An older build takes the large terms of a newly founded ledger for damage, so its members cannot go back to one.

**Still open.** Two ledgers that were both founded by older builds cannot be told apart by their members.
