# Bug 2221: fsspec read a doubted pass in silence

**How it showed.** An independent test of the clients found it. `glob`, `open` and `get` gave no warning.

**Cause.** They looked only at `incomplete`.

**Mend.** Reads, listings and the manifest warn of [the keeper's `doubt`](bug-2222-results-and-their-pass-disagree.md).

**Test.** `test_every_reader_has_a_doubt_until_it_is_accepted` in python/tests/test_verdicts.py.

**Cost.** None.
