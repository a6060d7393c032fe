# Second copies starve at the true frame size (open)

The drills use frames of a megabyte or so. On the testbed, with 50 MB frames, one buffer passed. Four and sixteen, with one store a site for each buffer, sent their first copies and almost nothing else:
about 160 MB/s a buffer of the 300 that were due, for the whole minute. [docs/scale.md](../docs/scale.md#buffers-at-their-true-rate) has the runs.

## Two explanations
**The stores' machines were too small.** Each had 4 cores, ran a worker as well, and paid for every packet in a tunnel. They were 64% busy. With twice the stores, the workers elsewhere and faster
machines as buffers, four buffers passed at the full rate. That changed three things at once.

**The gate takes slow connections for a full link.** Its window is the link's recent rate times 200 ms, at this distance. A large transfer weighs three pieces, 12 MB, until it is nearly done. So if connections
move less than 60 MB/s each, the transfers under way outweigh the window however idle the link is. First copies never wait, and once each takes over a second there are always some under way. Nothing gated then starts.
The failed runs' first copies took 2.1 to 2.2 s, about 25 MB/s. This is read from the code; the gate's state was not recorded.

They feed each other. A frame whose second copy is late gets an extra copy inside its site, which costs the stores more than the second copy would have.

## What was tried
A transfer's weight was capped at one piece, 4 MB, which is all that a connection can have on its way with default socket buffers. That moves the threshold to 20 MB/s. I expected the second copies to return.
On the same sixteen buffers and stores, 2,696 MB/s were sent in place of 2,592, transit rose to 2.5 s, and the worst added wait from 54 to 68 s. So on those machines the weight was not the only limit.
The change was not kept: it showed no gain, and in a sag it would admit three times the transfers beside the first copies.

## What would settle it
Sixteen buffers with the workers on machines of their own, with and without the cap, and then with larger socket buffers. That was being set up when the machines were given up for the run on 1,000.
The gate's arithmetic can be checked more cheaply, by a drill with 50 MB frames, an uncapped link and enough delay to hold a connection under 50 MB/s.
