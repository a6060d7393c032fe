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

Their fields are in [protocol.go](../internal/transport/protocol/protocol.go) and [leases.go](../internal/transport/protocol/leases.go). Frequent structs are CBOR
arrays, in the order of their fields; the others are maps by field name.

A **set of frames** is a CBOR byte string of pairs of unsigned varints: the gap before a range, then its length. `00 05 02 01` is 0-4 and 7.

A **copy** is `[[run, pass, stream, n], sum, adler32, size, closed ms, mark]`. The pass is empty for a raw frame. The sum is XXH3-128, or for an output the first 16 bytes of its SHA-256. The marks
are, from 0: unpinned, pinned, released, primary, extra, pending. A frame's copy has a CBOR tag, whose number is the four bytes `BFLY` (`BFLX` if a standby took the frame) and four of its `origin`. That is a number whose bit 0 says that the buffer could not
vouch that the name was new, whose bit 1 says that it knew the name to be used (without bit 0: that a store had other bytes first), and whose other bits are that life of the buffer, plus the times that it had taken the name before. Of several contents, the one without bit 0 is served, and otherwise the one that closed first.

| Request | |
|---|---|
| `GET /bulk/copy?copy=C&offset=N&rank=R` | C is a copy in base64url, of which the key and the sum count; a zero sum asks for whichever bytes are served. The answer describes them in `Butterfly-Copy`, and its body is the bytes from N on. R is the number of the copy's [rank](../docs/links.md#the-order) |
| `GET /bulk/pieces` | A store opens a connection for pieces to a buffer or a store. After the answer's 200, it sends a CBOR `[key, sum, offset, length, rank]` whenever it wants a piece. The source answers each in turn with a header (the copy, or a problem) and the bytes. Requests and headers follow their length in two bytes |
| `GET /bulk/orders` | A buffer keeps one such connection to each store. It sends numbered [orders](../internal/transport/protocol/orders.go), each a `take` or the cancelling of one. The store answers each when it is done, and meanwhile says once a second whether it is busy. The framing is that of pieces |
| `PUT /bulk/copy?copy=C` | The body is a pack of results, a file, or an output that a redo has restored. 200 means verified and durable. At `/bulk/copy/within-share`, a new file gets 409 if files fill `file_share` |
| `GET` and `PUT /bulk/leased?copy=C&permit=P` | The same for a worker, which may not use the other two: an input of its lease, and its output. 401 asks for a newer permit, 403 means that it does not allow this, and 409 that the lease has sent another output |

A **permit** is base64url of: the issuer's ID and its uptime in nanoseconds, as eight big-endian bytes each; the [permit](../internal/transport/permit/permit.go) in CBOR; and an HMAC-SHA256 of all that.
A keeper sends `[ID, key, uptime]` with each `watch` to the stores of its site.

An **inventory** is read with `watch`: the keeper sends the boot and the version that it has, and the node answers, within a second, with every
series that has changed since, whole. A new boot means that the disks may be empty or old, or that one has gone out of service: the node sends everything, and the keeper forgets what it had heard.
Answers to `watch` and `recall`, and the records in a `note`, are cut into pages at 4 MiB (the first page of an inventory may have twice that). `watch` also carries the cluster's incarnation
both ways, and `take`, `recall` and `read-run` are refused between nodes of different ones ([operations](../docs/operations.md#wipe-the-cluster)).
A frame that a buffer took before a keeper vouched for its disk is asked for under none. Each answer to `watch` also lists the frames whose copies the node keeps and cannot read.

A **worker** makes two calls, both in [leases.go](../internal/transport/protocol/leases.go). `poll` says all that it holds, at least once a second, and is answered with what to
start, what to drop, and the permits that it has asked to have renewed; any poll or answer may be lost. `weigh` asks another keeper how many slots it has. [programs.md](../docs/programs.md) has the protocol between a worker and its program.

## What a keeper's statuses mean, request by request

This is the detail behind [docs/wire.md](../docs/wire.md).

At any keeper (503 while it catches up; 410 for a deleted run, except for its late frames; 503 in place of a 404 or 410 that [it cannot confirm](../docs/promises.md#the-fine-print)):

| Request | Answer |
|---|---|
| `PUT /v1/runs/R` with `{"period": "1s", "streams": ["…"], "program": "…", "parameters": {…}}` | 201 or 200 once it is open and its prompt pass has begun; 202 if it is open, but [the ledger did not answer](../docs/passes.md#the-prompt-passs-program-and-parameters), but 503 if the other site may begin the pass without its keys (with `Butterfly-Accept-Doubt: true`, 202 and `unheard`); 409 if it has ended, or it or its prompt pass began otherwise; 400 for any other key but the prompt pass's, and the `exact` and `file_sources` that a restore gives. A buffer does not insist on this, so the detector can start while no keeper answers |
| `POST /v1/runs/R/end` with `{"frames": N}` | 2xx, and from then on N frames are expected of each of the run's streams; 409 if a later frame has been seen, or if it ended with another length. With `"check": true`, N must be exactly the length of the longest stream seen, within 3 s, and then replaces an earlier length. `"force": true` takes any N. Without the ledger, a correction gets 503, and any other end is `queued`, with 202 if only this site has it |
| `POST /v1/runs/R/reopen` | 2xx: the run's end is withdrawn; 503 without the ledger. With `?connected=true`, this and the two above change nothing and are 503 if the keeper is cut off from the other locations |
| `DELETE /v1/runs/R` | Hides the run at both sites, and frees it after `delete_grace`. 409 if it is unsettled, has frames beyond its end, or has an incomplete pass, or [an incomplete output that another run uses](../docs/passes.md#files); with `?force=true`, only if it is receiving frames. `?now=true` ends the grace of a run that is already deleted, and `?force=true` deletes its late frames. 503 without the ledger's majority |
| the same, where the cluster file names [an archive](../docs/archive.md) | Also 409 until the archive has every bundle, unless `?skip_archive_check=true`. While the keeper checks, it sends an interim 100 every 3 s |
| `GET /v1/runs/R/bundles` | A list of `Bundle`, also after interim 100s; 409 until the run has settled; 503 if a frame cannot be reached |
| `GET /v1/runs/R/bundles/S/NAME` | 307 to a store, which puts the bundle together; 404 if its contents have changed |
| `POST /v1/runs/R/pin`, `/unpin` | 200 with the run, once the ledger has the change |
| `PUT` and `GET /v1/runs/R/recall?stream=S` | Begins a [recall](../docs/archive.md#recall-a-run), and says how many frames are still `missing` here, and `unreadable` anywhere |
| `GET /v1/runs/R/archive` | Checks the evicted frames in this site's archive, and lists the `intact` ones and the `problems` |
| `POST /v1/runs/R/undelete` | 2xx once the ledger has it that the run is kept, and 503 without its majority; 410 if the grace is over |
| `GET /v1/status`, `/v1/runs/R` | `Status`, with the live run first and at most 4 MiB of runs; one `Run` |
| `GET /v1/runs` | A list of `Run`, the highest number first. It is cut at 4 MiB, and a `Link` header then names the rest: `?before=R` |
| `GET /`, `/v1/overview` | The [dashboard](../docs/dashboard.md), which needs no token, and its data, whose format may change |
| `GET /v1/runs/R/catalog` | This site's `Catalog` |
| `GET /v1/runs/R/before` | The `Run` that was [opened last before](../docs/passes.md#files) this one; 404 if none was, and 409 if the order is not certain or that run was deleted |
| `GET /v1/runs/R/streams/S/frames` | A `Frame` line for each that the stores of either site have. It is 503, or breaks off, if one of them cannot be reached. `?local=true` lists just those that this site's disks can serve now |
| `GET /v1/runs/R/streams/S/frames/N` | 307 to a store, this site's for choice, which sends only verified bytes and turns to another store if its copy is corrupt. `?local=true` answers 404 where it would use the other's. 409 if different bytes were sent under the name and nothing shows which came first; `?checksum=` gives either. 503 if the frame is on its way, if the keeper cannot find out whether it was sent, or, without `local`, if the site has heard no other location since it restarted. With `?connected=true`, 412 if the keeper is cut off |
| `GET /v1/runs/R/streams/S/rereading` | This site's stores check 256 frames on their disks, and list the `sound` and the `corrupt` copies. `?page=` takes the answer's `next`. The bytes count against the reader's limit |
| `GET /v1/runs/R/passes/P/streams/S/rereading` | The same for outputs |
| `GET /v1/runs/R/streams/S/frames/N/story` | The frame's `Story`: state, copies, attempts, results |
| `PUT /v1/runs/R/passes/P` with a `PassSpec` | 201 begun (or perhaps so, if the ledger's answer was lost); 200 begun before; 409 begun otherwise, or the run has [too many passes](../docs/security.md#limits); 404 if the site has still not heard of the run after 3 s |
| `GET /v1/runs/R/passes/P` | The `Pass`, and whether it is complete |
| `POST /v1/runs/R/passes/P/pause`, `/resume`, `/cancel`, `/accept-failures`, `/accept-parameters`, `/accept-doubt` | 200 with the `Pass`, once the ledger has the change; 409 for resuming a cancelled pass; 503 without the ledger. See [passes.md](../docs/passes.md) |
| `POST /v1/runs/R/passes/P/discard` | The same, with the admin's token: the pass is cancelled, and [its outputs are deleted](../docs/passes.md#room-for-outputs). 409 for the prompt pass and its redos, and while an unfinished pass reads them |
| `POST /v1/runs/R/passes/P/switch-build` with `{"program_id": "…"}` | The same; 400 if no worker has that build; 409 if the pass is complete or cancelled |
| `GET /v1/runs/R/passes/P/results` | A `Result` line for each, but for those beyond the run's end. `?after=CURSOR` resumes, at either site, or is a 409 if a corrected end has changed what comes before it, or a 400 if the cursor is from another run or pass. `?follow=true` goes on until the pass is complete or cancelled, with blank lines as signs of life. It breaks off if the run is deleted |
| `GET /v1/runs/R/passes/P/streams/S/frames/N` | 307 to the committed output; 409 if it is [incomplete](../docs/grid-tools.md), unless the request has `Butterfly-Accept-Doubt: true`; 410 while it is destroyed; 404 if its result is a failure, or a majority of the ledger confirms that it has none; 503 if the keeper cannot find that out, which also goes for a pass that it does not know. `?local=true` is as for a frame |
| `GET /v1/runs/R/passes/P/streams/S/frames/N/result` | That `Result`, with its `inputs` and their checksums. The listing has their paths alone, with `?inputs=true`. With `?beyond_end=true` it also has the results beyond the run's end |
| `PUT /v1/files/CHECKSUM` | 201 once [the file](../docs/passes.md#files) is at both sites, or on two machines while one is dark. CHECKSUM is the first 32 digits of its SHA-256. 400 for other bytes; 411 without a length; 413 above `max_frame`; 503 to try again. A pass that names a file gets 400 if there is none, 409 if the output is not ready, and 503 while it is being copied |
| `GET /v1/files/CHECKSUM` | 307, as for an output; 404 if every store says that it lacks it, and 503 if one cannot be asked |
| `POST /v1/ledger/restore` | `Restored`; 409 if the ledger is not empty, or if a shown result may be lost and `?accept_loss=true` is not given. `?join=true` is `ledger recover --join` |
| `GET /v1/revoked?certificate=PEM` | `true` if this keeper knows that certificate to be revoked, or `false`. It needs the write scope. [Senders ask it](../docs/security.md#revocation) of the certificate that acknowledged a frame |
| `POST /v1/cluster` with an `ApplyRequest` | What [was changed](../client/cluster.go); 409 with the cause if that is refused; 503 without the ledger's majority. `GET` gives the map |
| `POST /v1/revocations` with a `RevokeRequest` | The [`Revocation`](../client/revoke.go); 404 for an unknown name; 409 if it would lock the admin out or stop data taking. `GET` lists them |
| `PROPFIND`, `OPTIONS` and `HEAD` of a frame, an output, or any path above one | read-only [WebDAV](../docs/grid-tools.md) |

A request without the header changes nothing if a command has come since its connection's handshake or last answer. It gets 503. Repeat it if it is still wanted.
A proxy that ends TLS is the keeper's client, and must not send a request that its own client has given up. Some requests get 428 even so, with the version:
forcing an end that is too short and was withdrawn before, deleting an undeleted run before its old grace would have ended, revoking the successor of a revoked credential, and switching a pass's build or accepting its failures once a switch has undone either.
