# Bug 3565: a deleted run's room was not freed, and the status was green (open in part)

An independent test of [bug 3161](bug-3161-forged-purge.md)'s mend found it.

**How it showed.** The authority was replaced during a deletion's grace. The stores rightly refused its warrant, but only their logs said so.

**Mend.** A machine reports the purged runs that it keeps, and `status` warns of them and names `run delete --now`. So a forged purge shows too.

**Test.** `TestARunThatIsPurgedButKeptIsReported`.

**Cost.** One more field in a machine's gauges.

The room still waits for that command. A store cannot take the word of an authority that was replaced because it was stolen, nor tell an earlier release's unsigned deletion from a forged one.
