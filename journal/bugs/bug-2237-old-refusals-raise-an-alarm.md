# Bug 2237: an old run's refusals raised the alarm for throttling

**Who found it.** An independent test of the status.

**How it showed.** When a store of each site was killed, `status --check` exited 9 for 10 s, though nothing was being sent.

**Cause.** The keeper took any rise in a sum over the sampled runs for a refusal, and the old run had come back into the sample. Frames sent after a run's end were counted in the same way.

**Mend.** Each run or stream is compared with its own last count (`health/news.go`).

**Test.** `TestAnOldRunThatIsSampledAgainRaisesNoAlarm`.

**Cost.** None.
