# Bug 3421: a keeper's key can have outputs, results and parities removed (open)

The developer who mended bug 3161 found it, by listing [every order that removes bytes](warrants.md).

**How it shows.** A store that is told to discard a later pass's outputs does so. `TestAKeepersWordAloneDiscardsNoOutput` is expected to fail.
By reading, the same holds for undecided outputs, for the ledger and its backups, and for the parity of a frame that a record calls evicted.

**Cause.** Keepers write the results, and outputs are discarded by an issuer's token, which can sign nothing, or by a rule with no request at all. All of these can be made again from the frames.

**No mend was tried.**
