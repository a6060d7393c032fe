# Verify, and send from a pipe

## Verify

**The problem.** `verify` fetched each frame and output from each site, with a redirect for each. A full run would have brought 864 TB to one machine, and small frames met the reader's limit on requests.

| Option | Verdict |
|---|---|
| The client gets a ticket for each store, which streams checksums | An output's name at a store is its task's number, which only a keeper can turn into its public name |
| One answer for a whole stream | It would last for hours, and begin again after any fault |
| A keeper has its stores reread a page of 256 names | Kept |

A store hashes the whole content, reads at a download's rank, and charges the bytes to the reader's limit. It reports a corrupt copy as such, since repair could otherwise replace it before anybody had looked.
A name with no copy, with two contents, or with another checksum than the committed one is still fetched, since only a keeper can say what a reader would get.

Our first version panicked in a store that had served no reader yet, and `verify` still passed by fetching everything. So `TestTheStoresRereadAStreamPageByPage` looks at the pages themselves.

## Send from a pipe

These are seconds for 12 frames of 50 MB, on a busy machine with disks in memory. The C++ sender's frames were made before its clock started.

| | Seconds |
|---|---|
| The C++ sender | 0.54, 0.46, 1.18 |
| `cat \| butterfly send`, before | 1.29, 1.45, 1.81 |
| With a pipe of 1 MiB, and huge pages for each frame | 1.77, 1.22, 1.70 |

Huge pages raised the kernel's time from 1.5 to 2.3 s, so we took them out. The wide pipe stays, but was not timed alone. 500 frames of 64 kB took 0.28 and 0.32 s, against the C++ sender's 0.24 and 0.29.

**Mapping a frame's memory beside its read.** Page faults were 23% of the command's CPU, all inside the one read of the pipe. Another goroutine now maps those pages with `MADV_POPULATE_WRITE`.
For 40 records of 50 MB on 32 quiet cores, in four runs each in turn, that alone took 2.15 s (2.10 to 2.27) to 1.91 (1.86 to 1.95), for the same CPU. We did not use frames' memory again, since net/http may still be reading a body after its answer.
`cpp/tests/records` took 5.7 s for the same pipe. It neither widens the pipe nor maps ahead, so that says little of the C++ sender with frames in memory.

## Verify, timed

100,000 frames of 1 kB on ten streams, and their outputs, took 11.0, 11.2 and 11.7 s. The command and all 20 nodes shared three cores, and disks were in memory.
The profile is flat: opening a file for each copy is 12%, and the command's reading of results 5%. We changed nothing.
