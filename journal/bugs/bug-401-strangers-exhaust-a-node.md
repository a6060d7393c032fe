# Bug 401: strangers could use up a node's memory (open in part)

**How it showed.** With no credential, 2,250 connections took a store to 3 GB in 6 s. Each sent 64 kB of very short header lines, which take over a megabyte once they are parsed, and never ended them. An independent review found it.

**Cause.** One request's headers were bounded, but nothing bounded the connections. A request took its places only once its headers were whole and its token was checked.
The same held for handshakes, for the ledger's two etcd ports, and for a reader or a worker who left further headers unfinished on a connection that had been used.

**Fix.** Every port has a lobby (`internal/wire/lobby.go`) of 64 MiB. A connection is in it whenever nothing else accounts for it, and counts as the most that the bytes which it has sent could cost.
A full lobby turns no newcomer away, since that would let a stranger lock the detector out. It closes the connection that has held the most for the longest, and if one source has over a quarter of the lobby, one of the greediest source's.
Connections of trusted nodes, of the detector and of the admin's commands leave it for good with their first request. Closing a connection also ends its request, so a forged token no longer keeps its headers while the issuer is asked.
The OpenAPI description, which anybody may ask for, is now encoded once.

**Tests.** `TestUnfinishedHeadersAreBoundedAndLockNobodyOut`, `TestAFloodFromOneMachineClosesOnlyItsOwnConnections` and `TestAPortForNodesHasALobby` fail when the lobby has no bound.

**Cost.** A node keeps only about a thousand idle connections of readers and workers, and closes the oldest beyond. Each read from a connection that is not trusted takes a lock.

**What is left.** A flood from the detector's own address, or from five or more, can close a connection on which the detector has not yet made a request. A flood can still use up processors with handshakes.

**What failed.** A lobby of 96 MiB that counted 16 bytes for each one received let the store grow by 372 MiB, which left too little for other attacks at the same time.
Letting a node out of the lobby when its certificate is checked would be wrong: package tls makes that check before the caller has proved that it has the key.

**An independent tester** reran the review's script, and the store grew by 153 MiB. After 5,000 connections from eight addresses, a buffer took a frame of 50 MB on a used connection, and another on a new one.
The flood did close an unused one, as `lab/known/access/flood_closes_an_unused_connection.py` shows. Until its first request nothing but its address tells the detector's connection from a stranger's, so only a list of addresses or a certificate for the detector would mend that.

## Sparing the machines that have sent frames

A buffer can learn that list itself. It now remembers each address from which a request with the right to send frames has come. A full lobby spares the newest 768 connections of those addresses that have had their handshakes and sent nothing long. That holds also if the stranger is on the same machine, unless it opens as many such connections.
`TestAFloodSparesASendersUnusedConnection` failed without it.

We did not give those machines room beyond the 64 MiB, since a stranger on one would have it too. Nor does a lobby that is full of their connections stop accepting: unused ones last two minutes, and the stores would wait behind them.

**What is left (open).** Until a machine's first frame since the buffer started, nothing tells it from a stranger. The script now plays that case. Connections beyond the 768 can be closed too.

**A second reader finds it open, and no limit.** A certificate for the detector, or a list of addresses that outlasts a restart, would tell its connections apart, and would cost no frame.

## All bounds on connections, requests and definitions

This is the detail behind [docs/security.md](../../docs/security.md).

- A worker's messages are at most 4 MiB, other nodes' 64 MiB (a backup of the ledger 1 GiB), a client's JSON 4 MiB, and headers 64 KiB.
  A client that stops sending or reading for about 30 s in the middle of a body is dropped. One that has not finished its
  handshake and headers gets 2 minutes, because clients pool connections that they have not yet used.
- **Connections without a credential share 64 MiB at each port**, the ledger's included. Each counts as the most that its bytes could cost: there is room for about a thousand usual ones, or thirty with the longest headers.
  A reader's or a worker's connection counts too, between its requests. When the room is full, the connection that has held the most for the longest is closed, and
  if one address or identity has over a quarter of the room, it is one of the greediest's. A connection is exempt once it has made a request as a node that is no worker, or sent frames, controlled a run or given an admin's command.
  In a flood, handshakes get only the processors' spare time. The address with the fewest waiting goes first.

*Data taking's passes* are `prompt`, those of the cluster file, and all their redos. Their names, and those that begin `PASS-redo-`, are kept for them. A redo under any other name needs both process and control, and so does any other pass under such a name.

A run cannot be opened while the records of all runs that are not deleted take 128 MiB. An ordinary record is about 3 kB. Beyond 4,096 runs that nobody opened, another's frames are still saved, but it must be opened before it can end.

Each identity may take only so many requests and bytes a second from each node: by default 1,000 and 250 MB. It may run ten seconds ahead of that.
Beyond that, its requests and answers are slowed down. Only a request whose turn is over 5 s away gets 429 with `Retry-After`, which Butterfly's clients heed.

A request holds memory while it is in progress, so an identity also has only so many *places* at a node, over all its connections: 512, and as many more as its requests a second.
A request takes one place, and one more for each 16 KiB of its headers and body. With none free it gets 429. A place stands for some tens of KiB of memory. A header line counts as 96 bytes besides its text.
Once all identities together have 2,048 places at a node, or as many as one may have if that is more, each gets only its first four. The admin token and `/metrics` are not counted in that.
Clients speak HTTP/1.1, so a connection without a node's certificate carries one request at a time.

**Whatever a request needs beyond its place comes from one budget for each node**: 144 MiB, of which one identity may have 96. That covers downloads, listings, results with their inputs, summaries, catalogs, bundles and decoded JSON.
A request waits up to 5 s for its part, and then gets 429; a list of bundles, or an answer that has begun, waits on. So a store sends one identity about 500 large frames at a time, or 85 bundles. Readers of one bundle, or of one version of a catalog, share it.
When that budget is used up, each identity still finds 1 MiB in a spare one of 24. The admin token has 96 MiB of its own, and `/metrics` 32. The amounts are estimates, and the garbage collector may let as much again lie about.

Some requests are known to cost a node far more than their sender, and so have limits of their own:

- **A GET may have 400 ranges.** A store reads and verifies whole blocks of 64 KiB, so each range counts as that many bytes besides its own, and costs the disk at most twice what it counts as.
  A copy of 1 MiB or less is read whole for any request, and a store whose own copy fails gets more than the ranges from another. Only the limit on requests bounds those two.
- **An identity cannot begin a pass in a run that has 100**, cancelled ones included, because every keeper remembers each pass until its run is deleted. Keepers that are asked at the same moment may begin a few more.
  The prompt pass and the redos that keepers begin are never refused. The limit is for each run, so a token can still fill up every run. Revoke it then, and raise `passes` for the others.
- **A definition is weighed before it is recorded**, whoever sends it, because it outlasts every restart. One that is too heavy gets 413, and nothing begins.

  | What | At most |
  |---|---|
  | `groups` | 64 KiB, of which 8 KiB in patterns with wildcards |
  | `parameters` | 64 KiB, under 2,000 names (400 beyond) |
  | `files` | 64 (400 beyond), each with a path of 256 bytes |
  | A chain of one run's passes, by `input` and `files` | 32 passes. Redos of redos may be 8 deep |
  | A pass's *cost*: its ranges of frames times its groups, and for an `input` 1,000 and that pass's cost again | 262,144, which is about 1,000 ranges of 240 streams. A redo has 65,536 more |
  | The costs of a run's passes, with one more for each 8 bytes of their parameters, groups and files | 1,048,576 |
  | The same over all runs that are not deleted for good | 33,554,432 |

  The two sums leave out, and never refuse, a prompt pass and any pass that costs 4,096 or less. Nor do they refuse the redos of keepers and admins.
  A keeper that finds on record a pass that is twice too heavy, as an earlier build could leave it, does no work on it. The pass says `stalled`, and can be cancelled, or deleted with its run.
- **No task of more than 65,536 inputs is leased**, whether its run has ended or not. Its pass stalls.

Files have been attacked only by filling the stores.

Listing a run's bundles counts as one request, and has the stores list every frame of the run. A keeper works on 40,000 such frames at a time, and other requests for bundles wait.
So a reader can slow the archive's copies and its check, but cannot use up a keeper's memory that way. A store counts 2 KiB for each frame of a bundle that it is sending against its budget,
so with frames of 1 MB or less, it sends one identity four different bundles at a time.

No byte of a frame is read until the redirect is followed. At a store, reads by users and by later passes take turns at each disk, 1 MiB at a time, so live frames and the prompt pass
find at most one such read ahead of them. While the store is busy with either, these reads get a quarter of each disk's time. On the store's network they [yield once frames are late](../../docs/links.md#frames-come-first).
