# Bug 3252: `send --follow` refused names that it had read rightly

**The guess is gone:** [`--follow` takes a pattern](../send-takes-a-pattern.md).

**How it showed.** An independent test of the mends found it. Of twelve files such as `run7_f3.raw`, none was sent.

**Cause.** The mend of 2218 judged each name by itself.

**Mend.** A doubtful last number counts once two names differ only in it.

**Test.** `TestFurtherNamesShowWhichNumberCounts`.

**Cost.** The first such file waits for the second.
