# A burst of frames must not be a burst of handshakes

**Problem.** The first drill at 2,400 frames a second, on an overloaded machine, did not just lag. It never recovered: 90 s after the last frame,
two thirds had no result ([its report](scale/tenfold-probe.json)). The logs had 36,000 failed TLS handshakes for 96,000 frames, and handshakes were 30% of a buffer's CPU.

net/http opens a connection for each request that finds none idle, and goes on opening it when the request has been served by another. Frames close together, so hundreds were opened to
one peer at once. They shared the CPU, all missed the 3 s limit together, and were tried again. Of those that did open, the pool kept 64.

| Option | |
|---|---|
| `MaxConnsPerHost` | One line, but a first copy could wait behind backfill's long transfers. Not built |
| A longer limit on handshakes | A dead peer would take longer to notice, and the needless connections would still be opened. Not built |
| **Eight handshakes at a time to a peer** | A transfer that waits takes whichever connection comes free, and its own is then never opened. The pool keeps 512 |

**A second bug in the same logs.** A server closed a connection that had sent no request for 10 s. But clients pool the spare connections that they opened, so now and then a PUT met a closing one,
and a detector does not repeat a PUT. We take that to be what lost 1 frame of 28,800 in a short Halcyon drill, and most of the 7,016 in this one (4,802 of the first 5,828 failures read
"server closed idle connection"). The limit is now two minutes, longer than the Go client (one minute) or the drill's detector (30 s) keeps an idle connection.
Between nodes it is not: clients pool one for five minutes, and servers close it after two if it has never carried a request (after ten if it has). So a node's request can still meet a closing connection.
