# The archive

**The problem.** A run is 432 TB at each site, in 8.6 million frames of 50 MB. Tape systems ask for files of gigabytes: CMS packs raw data into files of 2 GiB or more,
and NERSC wants at least 1 GB. `run delete` knew nothing of archives, so one early command destroyed data that cannot be taken again. That has happened elsewhere:
a timer once deleted CMS's intermediate copies before they reached tape (rucio/rucio#4436).

Only one design was built. The rivals below were ruled out by argument and arithmetic.

## Bundles are worked out, never stored

| Option | |
|---|---|
| Write the tar files to disk | Needs a second 432 TB, on disks that are being emptied because they are full |
| A command puts them together | Every byte crosses one client, and FTS or rclone cannot read from it |
| **A store puts one together as it sends it** | No room, and any HTTP tool can copy it |

Stores already know each frame's size and adler32, and adler32 sums can be combined. So a keeper knows a bundle's size and checksum without reading a frame.
Laying out a bundle of 200 frames takes 2.7 ms, which makes two minutes for the 43,200 of a full run, besides listing the frames. That is arithmetic: no full run was checked.
It is why the keeper sends interim answers, and not a job with a state of its own.

One bundle of 5.0 GB (100 frames of 50 MB) came through curl in 11 s with the adler32 that had been announced, and through `xrdcp` in 44 s. That is a single run on loopback, on an overloaded machine.

Close times are left out of the index. A frame that was sent twice can have two, and the sites' bytes must be the same.

## How the check could pass wrongly

| The way | What stops it |
|---|---|
| The command checks, and someone uses curl | The keeper checks |
| A lost frame turns up, or the cluster is wiped and run 7 is taken again, and the old files are still in the archive | A bundle's name has a digest of its index, which has every frame's checksum |
| A frame arrives during the check, or the keeper wrongly thinks one lost | The deletion is made from the bundles' own members, not from a survey. Any other frame is a late frame |
| A store is down, so a listing leaves its frames out | A frame must be found or have a loss record |
| Two different frames have one name | Both are members |
| The Tape REST API is down, and looks like an archive that has none | The cluster file must say `disk_only`. The first plan was to find out by asking |
| The API leaves a path out, or gives both a locality and an error | Every path needs a clean, positive answer |
| The checksum is only what the uploader put in S3's metadata | A store reads the file back. S3's ETag is an MD5 that depends on the size of the upload's parts, and we have no MD5 |
| The archive's address leads back to Butterfly, or to plain HTTP | Both are refused |
| The run was deleted before the archive was named, or by a keeper that had not restarted | A keeper that knows of the archive does not purge a deletion that has no record of it. One that does not know still may |

XRootD 5.5 gave the old checksum of a file whose bytes we had changed within the same second. It keeps the sum until the file's time changes. So the check is only as good as
the archive's word, and the documents say so. Reading back would be stronger, but would recall every file from tape.

## A run comes back under a new number

Under its old number it would have to undo a purge. Every store keeps that record for good, so that old disks cannot bring the frames back, and a purged run has no catalog and no results.
A new number needs no change in any node: the frames are sent as the detector sends them. The cost is that they pass through the readout's buffers, so a restore waits until no run is being taken.

## What an independent review found

It found no way to pass the check wrongly. It did find that a reader's token could use up a keeper's memory: 60 listings at once, of a stream with 6,000 frames, took a keeper from 100 to 900 MB,
and an identity may have 1,512 requests in progress. A keeper now lays out 40,000 frames at a time. In the test, 80 listings take 11 MB where they took 229.
Counting such a request as many places would have kept identities apart, but would answer an honest copy with 429.

## Surprises

- `xrdcp` cannot send a bearer token in a header at all. Keepers now take XRootD's `?authz=`, for reading only.
- `gfal-copy` between two HTTPS servers tries only third-party copies unless it is given `--copy-mode streamed`.
- Ceph's gateway does not start without authentication unless `ms mon client mode` is set. Ceph and Rucio take minutes to install, so they are tested by a script and not in CI.
