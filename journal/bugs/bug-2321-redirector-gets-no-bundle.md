# Bug 2321: no bundle got past an XRootD redirector

**Found by** an independent test against real XRootD servers.

**How it showed.** The redirector answered a PUT with 307, and hung up. After 100 s the archive had none of three bundles of 30 MB.

**The cause.** The store waited one second for `100 Continue`. And net/http sends the body after any answer that keeps the connection, so the store saw only a broken pipe.

**The mend.** A PUT asks for its connection to be closed, and keeps its bytes back for 10 s. A broken pipe is tried again.

**The test.** `TestADoorThatRedirectsIsSentNoBytes`.

**The cost.** Each PUT to a server that ignores `Expect` waits 10 s.
