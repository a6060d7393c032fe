# 1720: XRootD loses answers, and two tests hung

On a starved machine, two tests of retention each waited three minutes for one request to Debian's XRootD 5.5.3.

**The server.** A throw-away program had eight clients repeat HEAD, PUT, HEAD with a checksum, and two GETs for 10 s. A hang is 3 s without an answer, which includes waiting behind a request that hangs.

| Connections | 5.5.3: requests, hangs, crashes | 5.9.2: requests, hangs, crashes |
|---|---|---|
| closed after each request | 7,257, 24, 1 | 2,861, 7, 0 |
| kept | 29,516, 8, 3 | 4,402, 9, 0 |
| one at a time, kept | 4,694, 13, 0 | 2,895, 0, 0 |
| one at a time, closed | 335, 32, 0 | 2,085, 0, 0 |
| kept, with TLS | 19,020, 0, 2 | 2,640, 0, 0 |

Our guess that `Connection: close` was the cause was wrong. No way of talking to 5.5.3 was sound, and it also garbled answers. 5.9.2 hung only on checksums.
So the tests prefer the 5.9.2 that comes with ROOT, behind a door that asks again for a checksum that does not come. That way, 28,515 requests had no error, no crash and no wait of 15 s.
With 5.5.3, 10,865 had none either. We did not try `xrd.sched`.

**Butterfly** is unchanged, since no request waits without end. An answer must begin within five minutes, which allows for a large checksum, and a body may stall for one.
The keeper then reports its archiving as stuck, and tries again. The tests had given up sooner. `TestARequestThatGetsNoAnswerIsGivenUp` now covers the five minutes, during which nothing is reported.
