# Bug 6060: clients went on sending tokens to a revoked keeper

**How it showed.** Whoever had a keeper's key and its address was sent the token of every client that still listed it, even after `butterfly revoke`. Senders sent theirs to every keeper every five seconds, when they asked about a buffer's certificate.

**Mend.** A question about a certificate carries no token, and the keeper answers in the headers of its 401. `Butterfly-Revocation` has the admin's signed revocation, or `none`. A keeper that is shut out never says `none`.
Before a request with a token is written to a keeper, the client asks the other keepers about the certificate of that very connection. It waits for the first of them, for at most a second, and keeps the answer for five. A revoked keeper is passed over like one that is down.

| Client | What it believes against a keeper |
|---|---|
| Go, and so the command | An admin's signature, which the standard library checks |
| Python | The same, checked by `cryptography`, which is imported only then |
| C++ | Another keeper's word. Its only request of a keeper states an extent, for which no frame waits. A thief can hold that up by lying, and the sender then reports it. A check would have needed a further library |

| Rejected | Why |
|---|---|
| Every client believes a keeper's word | A thief could call all honest keepers revoked, and so be the only one to get requests, `revoke` included |
| A client waits until another keeper answers | With one keeper a site, a dark site would stop every command |
| A client waits for all keepers | Every command would take a second while any is dark |
| Senders keep their token, and check each keeper first | Each sender's questions would grow with the square of the keepers |
| The question's route needs no token | Every route but the health checks and static pages is promised to need a credential |

**Cost.** A new client, and then one request in five seconds, waits for the nearest other keeper. That is a second, once, if all others are silent. [A review](../review-of-the-keys-mends.md) has the times.

**What no client can know.** If no honest keeper answers within the second, the client sees what it would see beside a dark site, where it must be served. The first to answer may also have missed the revocation, or be a second thief.
An admin's token that the thief has seen can sign false revocations, as it can for nodes. And a buffer is sent the token with its first frame, since no frame waits for a keeper.

**Tests.** `test_no_token_is_sent_to_a_revoked_keeper` plays a thief against the command and the Python and C++ clients on a cluster. `TestOnlyAnAdminsSignatureRevokesAKeeper` and its Python twin try false proofs.
