# One contract for the four senders

Independent tests found that senders forgot frames while the sites were taking them, and that a flush took silence for a buffer's word (bugs 2001 to 2003).
Now a frame leaves a sender on a buffer's word that a second machine has it. Otherwise the flush hands it back, or names it.

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How to tell slow copies from an outage | The buffer says `Butterfly-Sites: taking` while it hears a store and counts itself as draining. A `copied` answer counts too | The frame's age. A large frame, or one behind other streams', is older than two seconds with nothing wrong |
| What a sender forgets in an outage | Only the bytes. It goes on asking about the name, so a flush can say that the frame is lost | The whole frame, as before. `send` then called lost frames durable |
| When an outage ends | When the sites have the forgotten frames, or when those outnumber what the buffer had alone at the sites' return | At the first copy. Sites take the oldest first, so the readout would stand still for the whole backlog, beside a buffer with room |
| When to give a stranded frame up | When somebody can take it: in a flush, or through the callback if its buffer has lost it | Always after 30 s. A buffer that returns wiped after a minute would then cost frames that the sender could have kept |
| What a terminated or ending Python process does | It flushes, and fails | See bugs 1367 and 2209 |

One table of cases, in python/tests/test_senders.py and test_vouching.py, is played against all four.
