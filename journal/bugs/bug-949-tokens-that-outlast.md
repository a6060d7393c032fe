# Bugs 949, 950, 966 and 970: work outlasts its token, and its issuer

**The problem.** A buffer that restarted while the issuer was away called good tokens forged, and the C++ sender gave their frames up. Every client read its token once.
Before the mends, `TestWorkOutlastsItsTokenAndItsIssuer` had `send` exit 5 after a renewal, and got 401 after such a restart.

## The issuer's keys

go-oidc's key set does not show its keys, and its verifier flattens errors to text, so an outage cannot be told from a forgery. go-oidc now checks the claims, and go-jose the signature, against keys that we hold.
The claims come first: an expired token, or another issuer's, needs no key to be denied. A bad signature under a known key's name is 401 too. Only an unknown key, with the issuer away, is 503.

The keys are saved on each of the node's disks. That took away the old cure for a withdrawn key, which was a restart. So a node now fetches them at its start and every ten minutes.
That also gives them to a node that has not yet seen a JWT. Saved keys do not lapse: an issuer that is down for long issues no tokens, and those that it has issued expire.

A 503 from a buffer used to mean "recorded as lost" to the Go and Python senders. This one has `Retry-After`, and they repeat it.
They could have repeated every 503 and waited for the 410, as the C++ sender does. That would send each refused frame twice, to a buffer that is already full.

## One node's word

A 401, and a certificate that does not verify, were final. Either may come from one keeper's clock or files. Clients now ask the other keepers once.
A wrong token still fails in one round, also with a site dark.

## Renewal

| Option | Why not |
|---|---|
| Read the file again after a 401 | Each renewal would cost a refused upload of 50 MB for each connection, and count as a frame turned away |
| Read it when the token's `exp` is near | Static tokens have none, and are renewed too |
| **Read it for each request** | Chosen. It is a `stat` and a short read |

A file that is empty or missing for a moment leaves the last token in use. If a token that has worked is denied, its renewal may be late, so clients try for 30 s more. One that never worked fails at once.
The C++ sender does not wait for ever here, as it does for a buffer: its memory would fill and hold the readout back, whereas a `rejected` frame can go to the readout's own disk.

A job's certificate cannot be swapped in place, since a new one may name another job, and leases and permits belong to a name. So the job hands its leases back when the old one is about to expire, and starts again with the new.

## The rest

The C++ sender now ignores `https_proxy`, as the other clients do. Having all obey it would have sent 12 GB/s to a web proxy.
SIGHUP is logged and ignored by a node, since logrotate and closing terminals send it, and a buffer should not stop for either. It stops `butterfly up` in order.
