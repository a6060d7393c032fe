# Trust: certificates for nodes, tokens for clients, tickets for redirects

The rule that shaped everything: saving a frame never waits for a keeper or the ledger, and no decision rests on a wall clock.
So no check of identity may need a service to be up, or two clocks to agree closely. These choices were argued, not measured.
docs/security.md describes the result. [Revocation](revocation.md) later reversed two of them: callers are now looked up in the cluster
file, and static tokens are signed.

**The role is in the certificate**, not looked up in the cluster file. A node added later is then accepted by nodes that have not
been restarted, and thousands of batch jobs can share one worker's name. The price is that nothing revokes a certificate. A
caller does compare the certificate with the node that it dialled, by subject: TLS's own name check is not enough, since a
certificate also names its host for outside clients, and a host may bear another node's name.

**Certificate and key share one file.** With two, a renewal has a moment when they do not match, and etcd rereads them at every
handshake. Certificates are backdated by 30 days; expiry is the one place where a wall clock still decides.

**Static tokens are random, and nodes hold their hashes.** The alternative, tokens signed by the cluster, would allow expiry and
new tokens without touching nodes. But those who want that have an OIDC issuer, which is supported, and a detector's token
should not expire in the middle of a run. The issuer is contacted only when one of its tokens arrives, never at start-up.

**A redirect's ticket is issued and checked by the same store**, with a key in its memory and its monotonic clock. The usual
way is a URL signed by the keeper, with an expiry. That needs a shared key and agreeing clocks: with a site's clock five minutes
off, a one-minute URL is either dead on arrival or lives for six. The ticket costs no extra round trip, because the keeper asks
the store about the frame anyway. A store's restart voids its tickets, and the client asks again.

**The data directory is locked by `flock` on the directory itself**, since emptying it would delete a lock file under its
holder. Its `owner` file has a checksum, so that a flipped bit reads as damage, which is mended, and not as another node's name,
which is refused.
