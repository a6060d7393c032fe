# Bug 3747: a buffer that was revoked while it was down took its whole stream

**Who found it.** An independent test of the operator's tools.

**How it showed.** A dead buffer was given up and revoked, and its stream went to another. Its machine then booted. It was ready, and `send` with the old `connect.json` gave it all 29 frames of a run, which were recorded as lost while the stream's buffer was idle. The same happened beside a sound standby if the buffer was only revoked.

**The cause.** A node is told of its revocation only just before the others shut it out. One that was away hears neither that nor any later map. And the senders took a revoked key's acknowledgement for a final answer, so they tried no other buffer.

**The mend.**

- A node acts as revoked while more of the nodes that it follows turn its certificate down than may accept it. Silent ones do not count, so this works while a site is dark. A new certificate, or answers that accept the old one, end it at once.
- A revoked buffer declines a frame whose sender has a choice, as a draining one does. It names no buffers, since its map may be old.
- All four senders go on to the other buffers after a revoked key's acknowledgement, and ask where the stream has gone. The outcome is `revoked` only if no other buffer takes the frame.

**What we weighed.** A revoked buffer could refuse every frame. But a wrong clock at the keepers looks just like a revocation, and frames that have nowhere else to go would then be lost. On the buffer's disk they are saved once it has a new certificate.

**The cost.** A buffer looks at its revocations twice more for each frame. After a failed call, a node makes one more to find out that the other answers again. A frame that only a revoked buffer takes is sent up to three times.

**What is left** is [bug 706](bug-706-a-revoked-buffers-key.md): a plain HTTP sender that does not send `elsewhere=true` still gets 201 from such a buffer.

**The tests.** `TestNodesThatWereRevokedWhileDownActAsRevoked`; `test_it_leaves_a_revoked_buffer` and `test_a_revoked_standby_is_the_last_resort`, with every sender.
