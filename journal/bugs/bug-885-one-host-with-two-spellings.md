# Bug 885: two stores on one host passed the cluster file's check

**How it showed.** An independent tester suspected it, and a test showed it. Stores at `host:1` and `host.:2` passed for two machines, so a frame on both would have counted as held. So did two values of `machine` that differed in case.

**The cause.** Machines were compared as text. Only the host in `addr` was put in lower case.

**The fix.** The check ignores case and a final dot, and spells each IP address in one way.

**The tests.** Two more lines in `TestMistakesNameLineAndKey`, and `TestAnAddressIsOneMachineHoweverItIsSpelled`.

**The cost.** A cluster file with this mistake is no longer taken. No name is looked up, so a computer with several names still needs `machine`, as docs/cluster-file.md now says.
