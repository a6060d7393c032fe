# Bug 3881: Python sent an object array's addresses as a frame

**Who found it.** An independent test of the clients, by reading the code beside bug 3726.

**How it showed.** `Sender.send` took a numpy array with `dtype=object`, which is what jagged data gives. The frame was made of pointers, and the data was gone.

**Cause.** `memoryview(data).tobytes()` copies any buffer, whatever its format.

**Mend.** `as_bytes` in `values.py` refuses a buffer whose format has a pointer, also within a record and also from ctypes. `Sender.send`, `Client.send` and `Client.upload` all use it.
The command, Go and C++ take only bytes.

**Test.** `test_addresses_are_never_sent`.

**Cost.** Two regular expressions for each frame that is not `bytes`. `Client.send` now copies such a frame, as the sender did.
