# Bug 965: closed files kept their sockets (mended)

**How it showed.** `uproot.concatenate` of 600 outputs ran out of descriptors. fsspec makes a filesystem for each address, each filesystem had a client, and each client kept two sockets.

**Options.** Letting fsspec cache the filesystem would have kept an old `$BUTTERFLY_CONNECT` or token in use. Closing the sockets with each file would cost two TLS handshakes a file, and would not help
a program that makes many clients itself. So the sockets belong to the process: all clients that trust one authority share one pool. A socket carries no token, so users cannot be mixed up.

**The test** is `test_closed_files_hold_no_sockets`, with the real uproot. It failed first.
