# Bug 501: a pass whose tasks all fail never ended

**How it showed.** A retry of two bad frames stalled with "fails on every worker". `pass accept-failures` exited 0 and changed nothing. Seed 305929 was the same.

**Cause.** A failure counts only once its worker has succeeded in the same pass. With no task to succeed on, every worker was quarantined. The flag was read only where failures are deferred.

**Fix.** While a pass has no good frame to try a worker on, accepted failures stand in for that proof, and each is a strike (`dispatch/accept.go`). The stall's reason names the command.
A keeper begins so only if three of its workers have failed, or no other keeper is at work in the pass, so that one broken worker does not fail sound frames while the first success is on its way.
Other proofs, such as a worker's success in another pass, can be added at the same place.

**Tests.** `TestAcceptingFailuresEndsAPassWhoseTasksAllFail` failed first. `TestAcceptingFailuresLetsNoBrokenWorkerFailSoundFrames` guards the other side.
The simulated operator no longer cancels a pass that stays stalled after its failures were accepted (bug 602).

**Cost.** None.

**Left.** Such a pass still needs the command, since it looks just like one with a wrong parameter. A program that fails on frames that it has processed before stays stalled, accepted or not: mend it or cancel the pass.

**Review.** An independent review read the rule for a restarted keeper, a cluster of one worker and a changed build, and found no hole. Each keeper takes the acceptance from the ledger.
