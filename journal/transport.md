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

## Encodings between nodes

This is the detail behind [docs/wire.md](../docs/wire.md).

Their fields are in [protocol.go](../internal/protocol/protocol.go) and [leases.go](../internal/protocol/leases.go). Frequent structs are CBOR
arrays, in the order of their fields; the others are maps by field name.

A **set of frames** is a CBOR byte string of pairs of unsigned varints: the gap before a range, then its length. `00 05 02 01` is 0-4 and 7.

A **copy** is `[[run, pass, stream, n], sum, adler32, size, closed ms, mark]`. The pass is empty for a raw frame. The sum is XXH3-128, or for an output the first 16 bytes of its SHA-256. The marks
are, from 0: unpinned, pinned, released, primary, extra, pending. A frame's copy has a CBOR tag, whose number is the four bytes `BFLY` (`BFLX` if a standby took the frame) and four of its `origin`. That is a number whose bit 0 says that the buffer could not
vouch that the name was new, whose bit 1 says that it knew the name to be used (without bit 0: that a store had other bytes first), and whose other bits are that life of the buffer, plus the times that it had taken the name before. Of several contents, the one without bit 0 is served, and otherwise the one that closed first.

| Request | |
|---|---|
| `GET /bulk/copy?copy=C&offset=N&rank=R` | C is a copy in base64url, of which the key and the sum count; a zero sum asks for whichever bytes are served. The answer describes them in `Butterfly-Copy`, and its body is the bytes from N on. R is the number of the copy's [rank](../docs/links.md#the-order) |
| `GET /bulk/pieces` | A store opens a connection for pieces to a buffer or a store. After the answer's 200, it sends a CBOR `[key, sum, offset, length, rank]` whenever it wants a piece. The source answers each in turn with a header (the copy, or a problem) and the bytes. Requests and headers follow their length in two bytes |
| `GET /bulk/orders` | A buffer keeps one such connection to each store. It sends numbered [orders](../internal/protocol/orders.go), each a `take` or the cancelling of one. The store answers each when it is done, and meanwhile says once a second whether it is busy. The framing is that of pieces |
| `PUT /bulk/copy?copy=C` | The body is a pack of results, a file, or an output that a redo has restored. 200 means verified and durable. At `/bulk/copy/within-share`, a new file gets 409 if files fill `file_share` |
| `GET` and `PUT /bulk/leased?copy=C&permit=P` | The same for a worker, which may not use the other two: an input of its lease, and its output. 401 asks for a newer permit, 403 means that it does not allow this, and 409 that the lease has sent another output |

A **permit** is base64url of: the issuer's ID and its uptime in nanoseconds, as eight big-endian bytes each; the [permit](../internal/permit/permit.go) in CBOR; and an HMAC-SHA256 of all that.
A keeper sends `[ID, key, uptime]` with each `watch` to the stores of its site.

An **inventory** is read with `watch`: the keeper sends the boot and the version that it has, and the node answers, within a second, with every
series that has changed since, whole. A new boot means that the disks may be empty or old, or that one has gone out of service: the node sends everything, and the keeper forgets what it had heard.
Answers to `watch` and `recall`, and the records in a `note`, are cut into pages at 4 MiB (the first page of an inventory may have twice that). `watch` also carries the cluster's incarnation
both ways, and `take`, `recall` and `read-run` are refused between nodes of different ones ([operations](../docs/operations.md#wipe-the-cluster)).
A frame that a buffer took before a keeper vouched for its disk is asked for under none. Each answer to `watch` also lists the frames whose copies the node keeps and cannot read.

A **worker** makes two calls, both in [leases.go](../internal/protocol/leases.go). `poll` says all that it holds, at least once a second, and is answered with what to
start, what to drop, and the permits that it has asked to have renewed; any poll or answer may be lost. `weigh` asks another keeper how many slots it has. [programs.md](../docs/programs.md) has the protocol between a worker and its program.
