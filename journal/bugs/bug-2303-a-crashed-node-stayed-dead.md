# Bug 2303: the shipped units never restarted a crashed node

**Who found it.** An independent test of the deployment files.

**How it showed.** An aborted store, and a buffer that was refused memory, both exited 2. The units do not restart a node after that status.

**Cause.** 2 means a mistake in the cluster file, and it is also what Go's runtime gives for a panic or a fatal error.

**Fix.** The units set `GOTRACEBACK=crash`, so a crash ends in SIGABRT. They also set the soft limit on core files to 0, since a core would hold the node's keys.
Another status for a wrong file was rejected, because the manual promises 2 of every command that reads one. Restarting after 2 was rejected too, because the units promise not to.
Whoever copied the units must copy them again.

**Test.** `TestUnderItsUnitACrashedNodeEndsByASignal`. No real systemd has run the units.

**Cost.** A crash prints every goroutine's stack. A worker's programs inherit the variable.
