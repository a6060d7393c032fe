# Bug 2231: verdicts named causes that they had not seen

**Who found it.** An independent test of the dashboard, in Chromium.

| What was said | Cause, and mend |
|---|---|
| "Bring back the machines that are silent", for a skipped frame | The advice was fixed. It is now given only if a machine is silent, or has a disk out |
| "Ridgeway is behind, and the debt is not shrinking", as Corbel returned | After a return, frames on their way count as owed, and the first site gave the headline. Now the larger debt does, and no trend is claimed before four samples |
| Workers "failing on frames that others process", when the program failed on all | The sentence now says only that they have failed repeatedly |

**Test.** `TestASkippedFrameIsNotBlamedOnSilentMachines`, `TestTheSiteThatWasAwayIsTheOneThatIsBehind` and `TestQuarantinedWorkersAreNotBlamedForTheirProgram`.

**Cost.** None.
