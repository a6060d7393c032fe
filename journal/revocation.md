# Revocation, jobs' credentials and readers' limits

**The problem.** With one worker's key, a test program read raw frames at the other site and forged 388 of a run's 400 results. It still could after
that worker had left the cluster file and every node had restarted. The only cure was a new authority and a restart of everything, against buffers of 90 s.
All batch jobs shared that key. [Trust](trust.md) had accepted this, so that no check would need a service to be up or two clocks to agree. That rule still holds.

One design was built. The options beside it were only reasoned about, unless a test is named.

## What a revocation names

| Option | Why not |
|---|---|
| One certificate's fingerprint | A key that was stolen before the last renewal would stay good, and the admin would need the certificate at hand |
| The node's name | No new certificate could work |
| The name and a time | It compares a keeper's clock with the authority's. Five minutes of skew either spares the stolen certificate or kills its successor |
| **The name and a serial number, with all below it** | Chosen. `init` alone hands out serials, each higher than the last |

The price is that a keeper must know which serial is the present one. What it has seen in handshakes is not enough: a renewed node keeps its old connections,
so the keeper would revoke the old certificate and then admit the new. So `init` also gives keepers a list. If an operator renews a node and does not copy
that list, the gap is still there. The command prints the issue time of what it revoked for that reason.

## How it spreads

The ledger was ruled out: stores and buffers may not reach it, and a break-in is a likely time to lack a majority. Merging by the higher serial needs no agreement.
A full mesh would be some 40,000 connections at 200 nodes, each pinged every second. Keepers already have a connection to every buffer and store, so they carry the list both ways.

On one machine with 18 listening nodes and a load average near 100, the last of a thief's 18 open connections was closed 40 to 65 ms after the command started (five tries).
A site that had been paused closed its connections 34 ms after it woke (one try). With that site paused the command took 9 s to return, all but the first
of them spent waiting for that site to confirm.

Being told is not enough for a node that comes back with an empty disk, since it listens before a keeper calls it. So it asks before it listens.
With that step taken out, `TestARevokedWorkerStaysOut` got in at the first try. It waits for two answers, not for all, or a dark site would delay each restart of a buffer.

My first version believed every answer. Then I saw that the revoked machine is among those that are asked, and could answer that everybody else is revoked for good.
A starting node now drops the answer of a node that most of the others list. The larger hole remains: a keeper, or the machine of a store, can poison the list before it
is revoked. Making each entry carry the certificate that it names would bound the harm to what `init --renew` cures. That is not built.

## Refusing in the handshake

A 403 would explain itself better. But the node would keep its connection, and so never show its new certificate, and etcd's ports have no requests of ours to refuse.
So every connection between nodes has a wrapper under its TLS that can be closed from outside. To make up for the bare TLS alert, the keeper tells the node first.

## Static tokens are now signed

With hashes in a file, a new token had to be copied to every node. Spreading new hashes along with revocations would have let any store make itself an admin token.
A token that the authority signs has a serial, is revoked as a certificate is, and needs no copying. It costs one signature check at each node, which is then remembered.
Two things got worse. Deleting a token's file no longer withdraws it. And a token has about 120 characters instead of 26, which I had not thought
mattered until the demo's test of line width failed.

## Jobs

| Option | Why not |
|---|---|
| The job asks a keeper for a credential when it starts | It needs a shared secret to ask with, which is the same leak |
| The worker's certificate is an intermediate authority | Every client that trusts `ca.pem` would then have to enforce its constraints, or a worker could pose as a keeper |
| **The worker's key signs a job's certificate, as with a grid proxy** | Chosen. Only our own nodes accept it. Revoking the node takes its jobs along |

A revoked job at first went on dialling until its time was up. Four handshakes a second from each of 3,000 jobs would load the keepers just when they are needed
(reckoned, not tried), so a job now stops once most of its keepers refuse it.

Job arrays had to go, because an array's tasks share one script. The credential is made at submission, so its life must cover the queue. Its expiry does rest on wall clocks, as any certificate's does.

## Limits

I first meant to charge a frame's size at the keeper's redirect. But a reader may take one range, or nothing, or use the redirect's address for a whole minute.
With the limit at keepers alone, `TestEachReaderHasALimit` read 20 frames where about 5 were allowed, and met no 429. So the ticket names the reader, and each store counts what it sends.
Limits are for each node, not for the cluster: what they protect is a node, and a shared count would need agreement. The defaults are guesses, not measurements.

## The rules as they stand

This is the detail behind [docs/security.md](../docs/security.md).

- **It names a serial number, not a time.** `init` gives each credential a higher one than all before it. So what it issues afterwards works, whatever the clocks say.
  The present certificate is the newest that any keeper has been shown, or finds in its `issued.json`. If you renew a node and do not give the keepers
  that file, they may not know of the new certificate yet; the command prints when the one that it revoked was issued.
- **It spreads, and is never undone.** Every node with a disk keeps the list in its file `revocations`. Keepers exchange it with all nodes.
  A new node asks for it before it listens. If it reaches nobody, it answers 503 to tokens that had been renewed when its certificate was made.
  A site that was away has it about a second after it is back.
- **A node believes one keeper, or two other machines that agree.** So the machine of one store, buffer or ledger member cannot get anybody shut out. Workers are told, but nobody takes their word for it.
- **A node that starts asks first.** Before it listens, it asks the keepers and some of the other nodes, and waits for two answers that it can believe, or two seconds.
  So an old or empty disk does not let a revoked key back in. A node that can reach no keeper and fewer than two other machines goes by its own disk, because it must still take data. So does a node that is being added, which must therefore be [given the list](../docs/operations.md#add-a-store).

A revoked node that was running is told so. Its `/readyz` says what to do, and it answers clients with 503, except that a buffer still takes frames.

**Senders check who acknowledges a frame.** `send` and the Go, Python and C++ senders deliver every frame, and ask all keepers about the certificate that acknowledged it, at most every five seconds.
If any keeper says that it is revoked, the frame is not called durable: `send` goes on, and exits 1 at its end. Keep such a frame until the catalog calls it saved, which it will if the true buffer has it and gets a new certificate.
A frame waits at most a second for the first keeper's answer, and not at all once they have been silent.

**Clients check no other revocations.** Somebody who has a revoked keeper's or buffer's key, and can answer at its address, can collect the tokens that clients send there, and give them false answers.
They can also acknowledge frames that are then lost: to plain HTTP, to a sender whose issuer's token covers only some paths, or until a keeper has told the sender. So when such a machine is taken over, also cut it off from the network, take its address out of `connect.json`, and replace those tokens.
