# Bug 3127: a keeper would start slowly with 2,400 streams and a year of runs (open)

The start is now quicker, and has a benchmark, but the cause stands: see [the keeper's snapshots](../keeper-snapshots.md).

**Who found it.** The entry on [the keepers' cost](../keepers-cost.md#2400-streams-and-1000-machines) admitted it, and says what was tried.

**How it shows.** It has not been seen. Taking in 20 such runs cost 5.2 s, so by arithmetic 200 need about 65 s, where the aim is 10. That is ten times Halcyon's streams.

**Cause.** A keeper takes in every run's entries under one lock before it answers.

**Test.** `TestAKeeperHearsAStoreBeforeItHasAllOfItsSettledRuns` is expected to fail. It shows the cause, and not the time: a keeper takes in 50,400 entries before it has heard a store, of which 2,400 are live.
