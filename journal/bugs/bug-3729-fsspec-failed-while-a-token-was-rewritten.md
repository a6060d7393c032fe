# Bug 3729: fsspec failed at once while a token's file was being rewritten

**Who found it.** An independent test of the clients.

**How it showed.** `get-token > $BEARER_TOKEN_FILE` left the file empty for 2 s, and the next `fsspec.open` raised a 401.

**Cause.** fsspec makes a client for each address. Discovery passed over the empty file, so the new client took another source, which had never worked.

**Mend.** The process remembers the last token that worked from each file. Discovery gives that one while the file is empty or absent. The other clients keep their source for as long as they live.

**Test.** `test_a_new_client_keeps_to_a_file_that_is_being_rewritten`.

**Cost.** None.
