# Bug 207: a keeper that was behind answered for the cluster

**Ended** by [a refusal](../late-and-unheard-commands.md), which supersedes what this entry leaves open.

**How it showed.** An independent review found it. With Corbel cut off, `results` listed 0 of 12, `verify`, `gaps`, `wait` and `get` exited 0 on part of a run,
`export` replaced a whole manifest by a short one, and Python's listings were short. A keeper that had been paused did the same for a moment.

**Cause.** A keeper answered from its view and its mirror however old they were, and a client took the first answer. Only 404s were confirmed.
Apart from that, `$BUTTERFLY_SITE` made `gaps` ask one site alone.

**Fix.** `keeper/behind.go` confirms each answer that could be short: it reads the run's record from two locations and, for passes and results,
catches up with the ledger's majority. If it cannot, the answer has the header `Butterfly-Behind`. A WebDAV listing is a 503 instead, and a followed listing breaks off.
`Client.round` in Go and `Connection.ask_each_once` in Python pass over such an answer, and end with `ErrBehind` (exit 3) or `BehindError`.
`?passes=false` asks for a run without its passes, so that what concerns frames alone still needs no ledger.

The first version let any answer of a cut-off keeper outweigh a confirmed 404, so a mistyped stream took all the patience and exited 3. Its own 404 no longer does.

**Tests.** `TestNoCommandTakesAKeeperThatIsBehindForTheCluster` and `TestAKeeperThatFallsBehindBreaksAFollowedListingOff` in lab/e2e,
`TestAKeeperThatMayBeBehindNeverHasTheLastWord` in client, and two in python/tests/test_faults.py.

**Cost.** Each such answer takes up to six small calls and one read of the ledger, which is one or two round trips between locations.
A catalog is confirmed only for a reader that sends `Cache-Control: no-cache`, as both clients do. Others get the header once the keeper has noticed the cut, within about five seconds.
While the ledger has no majority, `results`, `export`, `verify`, `where` and `pass show` exit 3 after their patience, and `wait` waits, even for a pass that was complete.
A site that hears neither the other site nor any buffer counts as cut off.

**An independent review** played 18 commands and polled seven requests on a live run: in calm, with a store down, with a buffer down, with Corbel cut off and with the readout cut off. The connected site's answers held.
It found that `run start` and `run end` without `--site` went to Corbel though that was cut off. They exited 0, Ridgeway never heard of them, and `wait` did not end.
Both clients now first offer such a change with `?connected=true`, which a keeper refuses unless two locations answer. Only if none takes it does any keeper do.
`TestARunIsOpenedAndEndedAtASiteThatIsConnected` and a Python test show it. It costs one more round of the keepers when none is connected. A site that was chosen still takes the change.

**Plain HTTP, mended later.** It still got 200 for a short listing, with a header that nobody had to read. A listing of runs, frames, bundles or results is now a 503, unless the request has `Butterfly-Accept-Doubt: true`, as both clients' do.
A catalog, a single run or pass, and a listing with `local=true` are answered as before, with the header. `TestNoCommandTakesAKeeperThatIsBehindForTheCluster` shows it. The refusal comes after three seconds, in case the keeper catches up.

**Left, and why.** Either site must take a run's opening and end, so that data taking goes on when all else is down. A site that is cut off cannot tell the other, and cannot know that the other is up.
So only refusing could mend that, and the clients already prefer a connected site. `scripts/known-bugs 207` shows it.

**An independent tester** reran the five scripts, which pass, and asked a site that was alone over plain HTTP. Its listings of runs, frames, bundles and results were refused, also with `follow`. Its catalog, single run, own frames and status were given.

**Closed** by [keeping runs in the ledger](../runs-in-the-ledger.md). A site that is cut off now only queues the request, answers 202 with `queued`, and the command warns. The script's successor is in lab/e2e/run_queue_test.go.

## Why the rest has no mend

Let a run be opened at Corbel while that is cut off. Ridgeway sees exactly what it sees if nobody opens the run, and must then process its frames within the deadline, with the defaults. So it does that in both cases.
What can be done is to tell the one who opened it. The command exits 1 unless all that it asks for is what Ridgeway will assume, which since [bug 2226](bug-2226-streams-at-a-cut-off-site.md) includes the streams and the period.
