# Bug 3746: the runbook let a disk with the only copies go

**Who found it.** An independent test of the operator's tools.

**How it showed.** A buffer with three frames that no site had was restarted on an empty disk. The runbook said to keep the old one while frames were `unknown`. Within seconds none was, and `gaps` said that no buffer had got them.

**The cause.** A loss is concluded from the disks in service, but the words spoke of all disks.

**The mend.** `gaps` and `status` say that a disk which was replaced or given up may have the only copies, and name `salvage`. The runbook keeps the disk until it is salvaged, or its runs have settled with no loss.

**The tests.** `TestTheAdviceOnALossSparesOldDisks` in cmd/butterfly, and `TestThrottlingComesWhenItWasForecast` in internal/keeper/health. The finder's script failed before the mend, and held after it.
