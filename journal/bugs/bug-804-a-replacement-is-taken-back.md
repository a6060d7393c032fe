# Bug 804: `get` gave a redo's bytes for an output that was only out of reach

**How it showed.** An independent [recorded check](../verification.md) found it in the mend of bug 209. While the only site that had an output was away, the other made it again with other bytes.
`get --pass` wrote those under the original's name, and exited 0. Once the site was back, the same command gave the original. So two downloads that both succeeded differed.

**Cause.** `replaced_in` is set while the original cannot be read, which may pass, and the readers took it for final.

**Fix.** A task's rightful output is its oldest that is sound and has no loss record. If the replacement has other bytes than that one, the keeper marks the result `provisional`.
This also covers a replacement that is itself out of reach. Redos are now taken in the order of their commits and not of their names, so a further redo changes no replacement.
For such a result `get` writes nothing and exits 3, Go's `Result.Output` and Python's `get` fail, and the manifest's state is `out_of_reach`. Paths, and so fsspec and WebDAV, never gave a replacement.

**Tests.** The end of `TestOutputsAtASilentSiteAreMadeAgainWithoutIt`, and `test_a_provisional_replacement_is_not_given_for_the_output`.

**Cost.** While a site is silent, such an output must be fetched by the redo's name. A result has a new key, the manifest a new state, and `Result.Output` returns an error too.

**Kept on purpose.** The pass is complete with a provisional replacement, and later tasks and `RUN:PASS` use it, since processing must not wait for a dark site. Each records the redo's name, so nothing passes for the original.
So `wait` exits 0 while `get` exits 3. The replacement can be read under the name that `get` prints, and a `wait` that held out would last as long as the outage.

**An independent tester** reran the first script, which passes, and read `get` and both clients for another way to a provisional replacement. There was none but those above. That redos are ordered by their keepers' wall clocks was not played.

**What is suspected,** by reading. If a task is redone twice, with different bytes, and the second result is stamped by a keeper whose clock is behind, it takes the first one's place as the replacement. Both are sound, and each is named by its redo.
No mend was tried. Ordering redos by when they began would let a slow redo displace a quick one with no wrong clock at all, and a packed result does not keep its revision in the ledger.
