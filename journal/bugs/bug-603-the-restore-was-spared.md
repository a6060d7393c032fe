# Bug 603: the simulation spared the ledger's restore two cases

An independent review found it.

**A keeper that never ran.** The simulated operator accepted that loss in silence, so the schedule passed. The refusal is a fault of the system, and is now [bug 865](bug-865-a-keeper-that-never-ran.md).
A schedule that meets it is reported as an expected failure. The operator still goes on, so that a second result or any other broken promise fails the test as before.

**A ledger that is lost while disks are damaged** was played as an outage. It is now lost in earnest, and every promise is judged through its restore.
If that is still refused a deadline after the last fault, and only for want of backups, the schedule is an expected failure: [bug 867](bug-867-backups-lost-with-the-ledger.md).
