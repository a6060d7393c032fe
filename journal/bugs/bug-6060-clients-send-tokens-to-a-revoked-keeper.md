# Bug 6060: clients go on sending tokens to a revoked keeper (open)

**How it shows.** Whoever has a keeper's key and its address is sent the token of every client that still lists it, even after `butterfly revoke`. Senders send theirs to every keeper every five seconds, when they ask about a buffer's certificate.

**Why it is open.** The plain mend is to ask the other keepers, with no token, before the first request on a connection. But a keeper's word on a revocation is not signed.
The thief could then call every honest keeper revoked, and shut all clients out, even after its own revocation. With one keeper a site, no vote tells the two apart.
So the answer must carry the admin's signed revocation, and the Go, Python and C++ clients must each check it. That has not been built.

**Meanwhile,** take the keeper out of `connect.json`, and replace the tokens that it was sent, as [the security page](../../docs/security.md#revocation) says.

**Test.** `TestNoTokenIsSentToARevokedKeeper` in `client` is expected to fail.
