# Bug 1758: a later pass gets no slot beside a live run (open)

**Who found it.** [An independent check of the commands](../verification.md), twice, on an overloaded machine.

**How it showed.** Through outages, a later pass over two frames had no result after 180 s. Two end-to-end tests had shown the same on busy machines, and had been changed to wait between runs.

**Cause.** It has not been traced. A later pass gets only the slots that the live run leaves, and there may have been none.

**Test.** `TestTheClusterChangesDuringARunWithNoRestart` and `TestADeletedRunNeverComesBack` give their later pass a minute beside the live run. If it does not finish, they report an expected failure, after all their other demands.
