# Bug 303: the window starved itself on slow connections

**How it showed.** With no fault, and connections on which a frame takes over 0.6 s, frames were refused beside idle links.

**Cause.** The window is 0.6 s of the rate, and a copy wanted its whole size of it. A copy that takes longer used up more of the window than its rate added, so the window shrank until one copy crossed at a time.

**Fix.** A copy that its connections cannot carry in 0.6 s wants only what they carry in 0.2 s, and a source wants no more copies than it has connections for.
This goes by the quickest connection ever seen, which is doubted only while first copies are late. A full link slows every connection, and must not let ever more copies in for that.

**Test.** `TestSlowConnections` with frames of 50 MB failed before the fix.

**Cost.** A site whose stores have only ever seen a full link takes its connections for slow, and lets more large copies cross at once. Each report and each grant has one more field.
Connections that become many times slower for good are noticed only over minutes.

**What failed.** Limiting every copy to 0.2 s of its connections. After a cold start on a small link that split the link among three frames, and a full buffer freed its room in lumps.

Having each store go by its own connections. One that began to fetch while another filled the link saw only slow ones. It let in several copies, each of which crawled, and a full buffer
refused a frame in 2 of 40 seeds of `random-20814.json`. Stores now tell their keeper of their quickest connection, and go by the site's. None of those 40 seeds fails, nor of `random-1259.json`.
`TestAStoreThatStartsOnAFullLinkGoesByItsSitesQuickestConnection` keeps the cause.

**What is left.** With the new scheduler, a drill with connections of 0.22 MB/s failed on six shared cores: a frame was saved 93 s late, and one was refused. We did not trace it.
We suspect [trial 17](scheduler.md#a-second-round), in which late answers from busy machines shrink the window. `TestBusyMachinesAreNotTakenForAFullLink` shows that, and is expected to fail.
