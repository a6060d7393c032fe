# Bug 859: Python spent its whole patience on every output while the ledger was away

**How it showed.** An independent tester found it. With two of three ledger members stopped, each `read` of an output took the client's whole `patience`, which is 30 seconds by default. A job with a thousand outputs would have taken eight hours.

**Cause.** It came with the mend of [bug 823](bug-823-a-replaced-output-passed-for-whole.md). Each read first asks for the output's result, which no keeper can then confirm. The command gives up once for all its outputs, but Python began anew for each.

**Fix.** Once its patience has run out, `Client.outcome` asks each keeper just once, until one confirms a result again. Every output that is not confirmed still gives its `GapWarning`. On a real cluster the second and third reads then took 0.04 s and 0.02 s.

**Test.** `test_patience_is_spent_once_on_outputs_that_nobody_can_confirm`. It failed without the fix.

**Cost.** None. The first read of each client still waits.
