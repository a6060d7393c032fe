# Bug 3726: an array of objects had its addresses committed

**Who found it.** An independent test of the clients.

**How it showed.** A function returned a numpy array of objects. Its outputs were `ok`, with 8 bytes for each object.

**Cause.** `serve` copied any buffer, and such an array's has only pointers.

**Mend.** A buffer whose format has a pointer fails the task, also within a record. The senders use the same check.

**Test.** `test_addresses_are_no_output`, which failed first.

**Cost.** None for `bytes`.
