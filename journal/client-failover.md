# What the client repeats, and when it believes an answer

**Problem.** A site has several equal keepers and no balancer in front. Any of them, or the site, may be dead, paused or behind,
and a calibration script should notice none of that.

**Decisions.**
- Every public request is idempotent, so the client repeats any that met no answer or a 5xx: the site's keepers in a random order, then the other site's.
  A keeper that failed goes to the back for 30 s, so a dark site costs one timeout now and then.
- A buffer's 503 is *not* repeated. It means that a loss record is already durable; `?wait=` is the way to ask for patience.
- The timeout is 12 s without a byte, and runs only while the client is waiting for one. There is no total: a slow read that moves is never cut off.
  A read resumes by range, and a listing by cursor, and either's progress restores the patience.

**A wrong guess: that news reaches every keeper in a moment.** At first a 404 was final, and only `wait` tolerated it, for 5 s. The test that runs
`docs/physicists.md` then failed, with the race detector at a load of about 400 on 32 cores: `reprocess` was acknowledged by one keeper, and
`wait` was told by another for more than 5 s that there was no such pass. Any length of grace can be outlasted, and other commands had none.

Now a 404 stands only once every keeper that answers has said it. The one that acknowledged knows better, so no clock is involved. The cost:
a true 404 takes a request to each keeper, and a connection timeout for each dark one (not measured). If the one that acknowledged dies before the
others hear, a 404 is still possible for that moment. A linearizable read in the ledger would close that too, but a cut-off site must keep answering.

**A race that the same load found.** When the watchdog hung up on a silent keeper, the keeper's handler returned and ended its answer in good order,
and now and then the client read that end before its own socket closed. A followed listing then stopped early, as if the pass were complete.
It was seen once, against a test's keeper; the real one breaks the connection. Now whatever is read after the watchdog has fired counts as a stall.
