# Calls without HTTP/2

**The problem.** In steady.yaml a keeper spent about 500 µs on each call. A third of its time was in net/http's HTTP/2, and a fifth in the scheduler, because a call there passes through several goroutines at each end, with a write for its headers and another for its body.

**The design.** TLS names a protocol of our own, whose messages travel in chunks of 16 KiB (`wire/channel.go`). It keeps what we used HTTP/2 for: many calls on one connection, no long message that holds up a short one, cancelling, and pings.

- A handler writes its own answer. A caller writes its own request if that cannot block, which is so while under 8 KiB have gone out since the last request that was answered. Otherwise a goroutine writes all that is waiting at once.
- The server turns each call into a POST for the same handlers. So roles, versions, places and budgets are checked in one place, as before.
- There is no flow control. A handler reads its request at once, and keeps its places until its answer has been written.

We did not try gRPC, which would have needed all those checks a second time. A stream multiplexer such as yamux has the same hand-overs as HTTP/2.
