# Bug 2612: fsspec did not wait for a renewed token

**How it showed.** An independent test of the clients found it. With a token that was renewed 5 s late, a script died after 10 of 25 files.

**Cause.** Each client remembered for itself that its token had worked, and fsspec makes one for each address.

**Mend.** The process remembers it, for each token file and connection file.

**Test.** `test_a_new_client_waits_for_a_token_that_has_worked`.

**Cost.** None.
