# Bug 2508: a run's summary could exhaust a keeper

**Who found it.** An independent test of the guards and limits.

**How it showed.** With 95 cancelled passes, the dashboard's answer had 100 MB, and 24 requests grew a keeper by 2,272 MiB.

**Cause.** Summaries repeated each pass's whole definition.

**Fix.** Lists leave out an owned pass's frames and parameters beyond 128 ranges or 4 KiB, and say `abridged`. The manifest and Python's `passes` fetch the rest. Reserving the true size instead was rejected: one token could then have had everybody's `status` refused.

**Test.** `TestATokenGetsNoMoreThroughPassesThanItsScopesGive`.

**Cost.** A program that reads such long keys from a list must ask for the pass.
