# Calls without HTTP/2

**The problem.** In steady.yaml a keeper spent about 500 µs on each call. A third of its time was in net/http's HTTP/2, and a fifth in the scheduler, because a call there passes through several goroutines at each end, with a write for its headers and another for its body.

**The design.** TLS names a protocol of our own, whose messages travel in chunks of 16 KiB (`wire/channel.go`). It keeps what we used HTTP/2 for: many calls on one connection, no long message that holds up a short one, cancelling, and pings.

- A handler writes its own answer. A caller writes its own request if that cannot block, which is so while under 8 KiB have gone out since the last request that was answered. Otherwise a goroutine writes all that is waiting at once.
- The server turns each call into a POST for the same handlers. So roles, versions, places and budgets are checked in one place, as before.
- There is no flow control. A handler reads its request at once, and keeps its places until its answer has been written.

We did not try gRPC, which would have needed all those checks a second time. A stream multiplexer such as yamux has the same hand-overs as HTTP/2.

**The gain alone.** `BenchmarkCall` makes 10,000 empty calls in turn, through the tests' relay, whose cost is included. The builds alternated on three busy cores.

| | CPU for a call, µs | Of that, outside the kernel | Allocations |
|---|---|---|---|
| HTTP/2 | 266, 334, 366 | 130, 176, 191 | 109 |
| Chunks | 182, 187, 186 | 60, 68, 68 | 52 |

**What a hostile worker can make a node hold.** Each call takes places for its declared length before more than its first chunk is kept, and at most 16 of a connection's calls can be waiting to ask. One that finds no place closes the connection. Pongs do not pile up.
`FuzzChannel` feeds both ends. A plain HTTP/1.1 POST to `/rpc/NAME` works as before.
