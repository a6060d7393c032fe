# Bug 3883: the dashboard said only "complete" of a pass that was incomplete or in doubt

**Who found it.** An independent test of the clients, by reading the code.

**How it showed.** After a late frame, or with a doubted calibration, the page said `complete` of a pass that `wait` refuses. A frame's story left out its result's doubt.

**Cause.** A run's summary says only whether every task has a result. The rest takes an inquiry into the pass's files and results, which the page never made.

**Mend.** The page asks a keeper for each finished pass's objection, by the rule of `Client.Whole`, and shows it with its cure. It says `complete` only once there is none, and `unchecked` while it has no answer.
The overview does not include that, since it is asked for every second, and a pass can have 432,000 results to go through.

**Test.** `TestAnOldRunLeadsToItsFailures`.

**Cost.** At most one more request a second from each page. A pass is asked about again only after 50 times as long as its answer took, so a large pass's verdict can be that old.
