# Bug 706: a revoked buffer's key can acknowledge frames (mended in part), and the cure for a false revocation (open in part)

**How it showed.** An independent review found it by reading. We then revoked a buffer, killed it, and answered at its address with its key. `send` called the frame durable, though nothing kept it. The catalog did not call it saved.

**The cause.** Clients trust any certificate that the authority has signed for that address.

**What we weighed.**

| Mend | What stands against it |
|---|---|
| At the nodes | None takes part in the exchange between the sender and the thief |
| A sender refuses a revoked buffer | It cannot tell the thief from the true buffer, which has the same key and keeps what it is sent. The stream has no other buffer, so every revocation, false ones too, would cost frames |
| A sender waits for a keeper's word | Frames must be taken while both sites are dark |
| A revocation list beside `ca.pem` | The authority's certificate does not allow it to sign one, and the file must still be carried to every sender |
| A sender delivers, asks the keepers on the side, and reports an acknowledgement that was signed with a revoked key | This is the one that we built. It saves a frame only if the sender can keep it |

**The fix.** A sender always delivers. It then asks every keeper whether the certificate that acknowledged the frame is revoked (`GET /v1/revoked`), and keeps the answer for five seconds.
One keeper's yes is believed, and stands until all say no, as they do once a false revocation is cured. A frame waits at most a second for the first answer, and not at all if the last question had none.
After a yes the frame is sent once more on a new connection, since an old one outlasts a renewal of the true buffer's certificate. If that key is revoked too, Go gives `ErrRevoked`, Python `RevokedError` and C++ the outcome `revoked`.
`send` goes on with its other frames, and exits 1. No sender takes a redirect's success for an acknowledgement any more, by which a thief could have borrowed an honest node's certificate.

**The cost.** Each sender asks each keeper once in five seconds for each buffer, and one frame in that time waits for a round trip. A new sender waits a second if all keepers are silent. Keepers now see the C++ sender's token.
A revoked buffer gets every frame twice, and `send` to it no longer exits 0, although the true buffer keeps the frames.

**What stays open.** A sender that hears from no keeper that knows cannot be mended: it sees just what it would see from a sound buffer while both sites are dark, and must take that buffer's word.
A revocation also takes up to five seconds to reach a sender, the first keeper to answer may not have heard of it, and plain HTTP asks nobody. An issuer's token for only some paths may not ask.
In those cases the key is harmless only once its holder cannot answer at that address, or the cluster has a new secrets directory.

**The tests.** `TestAnyRoleCanBeRevokedAndComeBack` requires `send` to say that the key is revoked. `test_no_sender_takes_a_revoked_keys_word_and_none_stops` takes the Python and C++ senders through a revocation and a renewal.
`TestOneKeeperIsBelievedAndSilentOnesAreWaitedForOnce` and `TestARedirectAcknowledgesNoFrame` hold the rule. `lab/known/frames/revoked_buffer_acknowledges.py` now stops the keepers first, and is expected to fail.

## Why the rest is a limit

[A second reader](#the-second-readers-verdict) accepts this only in part. What is left has three parts. In none does the catalog call the frame saved, since no store takes it from a revoked key.

1. **No node that knows of the revocation can be heard.** Take two histories. In the first the buffer is sound, and all else is dark. In the second a thief has its key, and answers as the buffer would. The sender gets the same bytes in both, and so acts alike.
   If it refuses the acknowledgement, it calls every frame of an outage undelivered, although the buffer exists to take just those. If it waits for a keeper's word, it must keep the outage's frames in memory, and loses frames in the first history once that is full. Only to believe the buffer costs no frame.
2. **The five seconds.** The sender sees what it would see if the admin had given the command five seconds later, when the key would still have been good. Any news takes some time to travel. To ask for each frame shortens that to a round trip, and puts the keepers on every frame's way.
3. **A plain HTTP sender.** None of our code runs between it and the thief. The true buffer's 201 is no fault: it has the frame on its disk, and passes it on with its next certificate. If it refused, that sender would lose the frame.

The first part is wider today than the proof demands. Other buffers know of revocations too, and a sender could ask them while both sites are dark. That has not been built. It would not help in the known case, which has one buffer.

### The second reader's verdict

**Only a core is proven, so 706 stays an open bug.** This is by reading.

| Part | Does the proof cover refusing and waiting? |
|---|---|
| No node that knows can be heard | Yes. To refuse, or to deliver and not call the frame durable, fails every flush in a sound outage. To wait holds the readout back. Both break the promise that a sender goes on while no site takes frames. The known case is of this kind |
| A node that knows could be heard | No. The sender asks no other buffer, and goes on after the first keeper's answer, though that keeper may be behind |
| The five seconds | No, only one round trip is proven. A sender could ask afresh before its flush returns, and report the frames that it still keeps. No frame would wait for that |
| A plain HTTP sender | Yes. None of our code could refuse or wait beside the thief, and the true buffer's refusal would cost the frame |

## A false revocation
Since [bug 3165](bug-3165-a-keepers-key-revokes.md)'s mend, no node's key can make one, so this test signs the lie with an admin's token.
The cure in [security.md](../../docs/security.md#what-this-does-not-defend-against) had never been tried. In `TestAFalseRevocationIsCured`, a keeper's key revokes every other node with the highest serial there is, so that `init --renew` does not help.
The cure worked as written, and frames that the buffer took meanwhile were saved and processed. The text now also says to cut the culprit off first, and to delete no file until every node has stopped, since any two that still run would spread the list again.

That a program can ask Slurm for other jobs' credentials was not tried.
