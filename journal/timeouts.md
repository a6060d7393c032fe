# Telling a slow peer from a dead one

A dead, paused or cut-off peer must be noticed in seconds, because the worst added wait includes that time. Yet calls are long
polls, and a sagging link can make one transfer take minutes. So no total timeout is right, and `internal/wire` has none.
It watches for progress. What counts as progress took two corrections.

The figures are from one machine: loopback in a network namespace with 1,500-byte packets, `tc tbf` for the sag and an nftables
drop for the cut. There was no added delay, and the machine was busy. Each is one run unless it says otherwise.

## Transfers: ask the kernel
The obvious measure is "a read or write returned". But a connection that has been fast has a socket buffer of megabytes. When
the link sags, the writer blocks, or has finished and waits for the answer, while that buffer drains.

| 3 MiB upload, after the link drops to 200 kB/s | Outcome |
|---|---|
| progress is a write that returned | declared stalled after 6.0 s, with bytes flowing all along |
| that, or `TCP_INFO`'s acknowledged and received bytes growing | done in 16.7 s |

The retry after a false stall wastes the link just when it is short, so the watchdog reads `TCP_INFO` once a second. Off Linux
it has only the first measure. Shrinking the buffer with `TCP_NOTSENT_LOWAT` might also do; it was not tried.

The watchdog counts five looks, not five seconds, so a process that wakes from SIGSTOP does not blame its peers. A stall also
drops that peer's idle connections: after its power cut, each would cost the same wait.

## Calls: silence, not a ping's deadline
The first version (1a3dbba) used net/http's own check: ping after 1 s of quiet, and close if the ping is not answered in 3 s.
We took that for a check of silence. It is not: the answer queues behind whatever else is being sent, and other bytes do not count.

| 600 kB message at 50 kB/s | As the request | As the answer |
|---|---|---|
| ping with a deadline | "connection lost" after 7.8 s | after 4.4 s |
| the same with 16 KiB frames (a frame is acknowledged only when whole) | done in 13.4 s | lost after 4.4 s |
| 16 KiB frames, pings only to provoke bytes, closed after 4 s with no byte (1810266); 3 runs | 13.0 to 13.1 s | 12.8 to 14.3 s |

A store's inventory is such a message, and a sag is when it matters. The change cost nothing in noticing a real cut: a call failed
after 3.99 s both before and after (4 cuts each), and one that retried at once succeeded 0.25 to 0.87 s after the cut ended.
That last figure comes from giving up a dial after 2 s, before TCP's SYN backs off. Smaller frames must cost a public HTTP/2
upload some CPU; that was not measured, and frames between nodes do not use HTTP/2.

## Refusals must arrive
net/http closes a connection whose body the handler did not read. A client that writes its whole body before reading then got
"connection reset" for a 16 MiB frame in place of the 503 that says the loss is recorded. The server now answers first and reads
the rest for up to 10 s.
