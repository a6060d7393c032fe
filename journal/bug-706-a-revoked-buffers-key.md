# Bug 706: a revoked buffer's key can acknowledge frames (open), and the cure for a false revocation

**How it showed.** An independent review found it by reading. We then revoked a buffer, killed it, and answered at its address with its key. `send` called the frame durable, though nothing kept it. The catalog did not call it saved.

**The cause.** Clients trust any certificate that the authority has signed for that address.

**Why it is open.** We weighed these mends, and built none.

| Mend | What stands against it |
|---|---|
| At the nodes | None takes part in the exchange between the sender and the thief |
| A sender refuses a revoked buffer | It cannot tell the thief from the true buffer, which has the same key and keeps what it is sent. The stream has no other buffer, so every revocation, false ones too, would cost frames |
| A sender waits for a keeper's word | Frames must be taken while both sites are dark |
| A revocation list beside `ca.pem` | The authority's certificate does not allow it to sign one, and the file must still be carried to every sender |
| A sender delivers, asks the keepers on the side, and reports an acknowledgement that was signed with a revoked key | This is the one to try. It saves a frame only if the sender can keep it, and does nothing for plain HTTP or while no keeper answers. It needs a new request, and a change to the Go, Python and C++ senders |

Until then, the key is harmless only once its holder cannot answer at that address, or the cluster has a new secrets directory.

**The test.** `lab/known/frames/revoked_buffer_acknowledges.py` is expected to fail.

## A false revocation
The cure in [security.md](../docs/security.md#what-this-does-not-defend-against) had never been tried. In `TestAFalseRevocationIsCured`, a keeper's key revokes every other node with the highest serial there is, so that `init --renew` does not help.
The cure worked as written, and frames that the buffer took meanwhile were saved and processed. The text now also says to cut the culprit off first, and to delete no file until every node has stopped, since any two that still run would spread the list again.

That a program can ask Slurm for other jobs' credentials was not tried.
