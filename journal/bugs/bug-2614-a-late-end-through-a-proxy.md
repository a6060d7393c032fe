# Bug 2614: an end that a proxy had held up ended a reopened run

**Ended** by [a refusal](../late-and-unheard-commands.md), which supersedes what this entry leaves open.

**Who found it.** An independent review of what [bug 835](bug-835-late-request-undoes-a-command.md) had left.

**How it showed.** A plain HTTP client gave up its end. The run was ended directly, and reopened. The proxy then sent the old request, and 6 of 12 frames got no result.

**Cause.** A request without a version is dated by its connection, and a proxy makes a new one. Such an end needed a version only if its length had been withdrawn and it left out frames that had already come.

**Mend.** Every end whose length was given before and withdrawn needs the version, and gets 428 without it. A reopened run nearly always ends with another length, so plain programs go on working.

**What no keeper can tell.** A proxy's late `pause`, `resume` or `reopen` has the bytes and the connection of a new command. So has an end whose length never stood. To refuse those is to refuse every command without a version, which the manual allows. A client that goes through such a proxy must send the version.

**Test.** `TestAnEndThatAProxyHeldUpDoesNotEndAReopenedRun`.

**Cost.** A plain program that reopens a run, and ends it at the same length, must repeat that request with the version that the 428 gives.

**Tried in vain.** We refused every command without a version once its subject had had two. That closes the three cases, but a plain program's second pause gets the same refusal, and `TestPlainRequestsInTurnAtBothSitesAreAllCarriedOut` failed.
To refuse only for a while would still refuse such programs, and miss a longer delay.
