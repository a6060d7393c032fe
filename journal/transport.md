# Transport: one message makes every copy

**Problem.** Bytes move for five reasons: live frames, extra copies, backfill, repair and outputs. The first plan had buffers *push* and
sites *pull*. That is two transfer protocols, each needing resumption, verification, priorities and protection against the other sending
the same frame at the same time.

**Choice.** Only stores move bytes, and they always fetch. A buffer "pushes" by sending a 60-byte `Take`; its answer is the acknowledgement.

- It costs one round trip before a live frame's first byte: 50 ms, of a target of 1,500.
- A store sees every transfer towards it, so it can rank them ([backfill](backfill.md)), merge two requests for one key, and resume
  from a different source: a frame half sent by a buffer is finished by the other site.
- Bytes flow only when the receiver is ready for them, so a store's memory does not depend on how eager its senders are.

**Under it**, measured on loopback before any of Butterfly was written, in GB/s for one core spent on both ends:

| TCP | TLS 1.3 | HTTP/1.1 over TLS | gRPC, raw codec | gRPC, defaults |
|---|---|---|---|---|
| 2.47 | 0.88 | 0.76 | 0.46 | 0.25 |

HTTP/1.1 costs 16% more than bare TLS, and brings pooling, lengths and errors that we would otherwise write. So bytes go over HTTP/1.1,
one frame at a time on each connection, and small calls over HTTP/2, where thousands of waiting `Take`s share one connection and
its pings detect a dead peer. Calls are CBOR from plain structs, which needs no generator. [TCP against QUIC](transport-tcp-or-quic.md) has the WAN figures.

**Not built: striping** one frame over several connections. With Linux's default 4 MiB socket buffer one connection carries about 55 MB/s
at 50 ms, so a 50 MB frame takes most of a second. Raising `net.ipv4.tcp_wmem` is the simpler cure, and a frame that arrives in order can be
hashed and written as it comes.
