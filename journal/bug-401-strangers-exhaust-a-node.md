# Bug 401: strangers could use up a node's memory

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
