# Reads that yield

**Problem.** A keeper had a store reread a frame before it redirected a client there, so that nobody was sent to a corrupt copy. Twenty GETs of a 50 MB frame whose redirects were never followed made
the stores read 1,000 MB, and a GET that was followed read 100 MB. Readers also stood in the same disk queue as the prompt pass.

## When to find out that a copy is corrupt

| Option | |
|---|---|
| The store rereads when the redirect is followed, and redirects again if the copy is bad | Reasoned about. It still reads twice, and needs a ticket from the other site for every GET |
| Break the answer off, and let the client resume | Reasoned about. Our client would, but curl would fail on a frame that has a good copy |
| **The store goes on from the bad block with another store's copy** | Chosen. The keeper names those stores from memory |

Every block is verified before it is sent, so a switch in the middle is safe. The twenty GETs now make the stores read 2 kB, and a followed one 50 MB. Only where no other copy may be used, as with `?local=true`,
does the store still read twice, so that the answer is a 404 and not half a frame.

## Yielding

Strict priority was rejected on paper: during a run a store always has live frames on their way, so readers would starve. A rate limit would need to know the disk. Instead each disk serves background
reads 1 MiB at a time, and while the store has urgent work, rests for three times as long as the last piece took. The turn ends before the piece is sent, so a slow client holds nobody up.

Measured with one store a site, whose reads were capped at 200 MB/s, a 50 MB frame each second for 20 s, and 32 clients that read an earlier frame over and over. Each row is one play, on a machine
that was busy with other work, which is why the last row is as slow as it is. "Before" has neither change.

| | Added wait of the prompt result, median | Worst | Readers got |
|---|---|---|---|
| Before | 11.1 s | 15.5 s | 76 MB/s |
| After | 1.5 s | 4.5 s | 72 MB/s |
| After, with no readers | 1.2 s | 4.1 s | |

The readers lost little, because half of what the disk had read for them was the check.

**Not done.** The cap in this measurement was on reads alone, so it says nothing of how live writes fare on a spinning disk. The share is of each disk's time, and nothing limits readers on the store's network interface.
A disk serves one background piece at a time even when nothing is urgent. That may cost readers throughput on a fast disk or a starved processor, and was not measured.
