# Bug 3125: `verify` did not read a failed task's log

**Who found it.** A reading of the limits that the journal admits.

**How it showed.** Every copy of a failure's log had rotted, and `verify` exited 0.

**Cause.** A failure's log is stored in the place of an output, and `verify` looked only at the results that have an output.

**Mend.** Both sites' stores reread the log, and a site with no good copy is a difference.

**Test.** `TestVerifyRereadsAFailuresLog`.

**Cost.** A log that full stores never took is a difference too.
