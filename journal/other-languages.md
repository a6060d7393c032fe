# Python, C++ and a description of the interface

**Problem.** The physicists work in Python and ROOT, the readout is written in C++, and the only client was Go. Pointed at a keeper, fsspec's HTTP filesystem listed nothing and raised no error.
The choices below were argued, and only the winners were built.

## Python

**A listing comes from the catalog and the results, not from WebDAV.** A site's listing leaves out frames that are lost, on their way or on a store that is down, and does not say so.
An analysis over such a `glob` would be wrong by an unknown amount. So the package works out from the catalog which frames exist, asks the other site for those that the first lacks, and raises if any are left.
Lost frames give a warning and not an error, because a run that has lost one frame must still be usable. The cost is a request for the catalog for each stream listed.

**fsspec hides errors in three ways,** which we found by reading it. `walk`, and so `glob`, take any `OSError` for an empty directory. `exists`, `isfile` and `isdir` take errors for "no".
`cat_ranges`, which uproot calls, puts the exception in the place of the bytes. So only "not found" is an `OSError`, and the four methods are replaced.
So is `glob`, which for `runs/*/streams/s000/frames/*` would list every stream of every run.

**Ranges are verified by the store, and whole files also by the client.** Fetching the whole file for every range would check everything end to end, but takes from uproot the point of reading one branch.
Sending the blocks' checksums would make the disk format public. `simplecache::` gives the first to whoever wants it.

**urllib3,** because its timeouts are on silence and not on total time, as ours must be, and it raises when a body is shorter than announced. Both requests and httpx would add a layer whose retries and redirects we would turn off.

## The C++ sender

It stops only at an answer that is final, and it hands every frame back, so that the library never drops the only copy. Two answers needed a rule:

- **503.** From a buffer it means a loss record, and the Go client believes it. But a proxy can say 503 too. The sender repeats the frame, and a real refusal is then answered 410. That costs one upload for each refused frame.
- **400.** It can mean that the upload broke off, or that the bytes do not match their checksum. The sender takes the checksum again. If its own bytes still match, it repeats; if not, no repeat can help.

At 150 MB/s, with the buffer killed for 3 s, all 56 frames became durable, the slowest after 4.3 s ([the figures](clients-in-detail.md#a-buffers-fault-at-full-rate)).

## OpenAPI

**Written by hand, and checked twice.** A description generated from Go's types could not drift, but would have no statuses, patterns or explanations, and checking the cluster against it would compare the code with itself.
A Go test starts the real roles, and compares their routes and the client's keys with the description. Schemathesis compares the answers.

It found two faults in the keepers, and no 5xx, also in a longer run of 4,769 requests with another seed:

| Fault | Now |
|---|---|
| Any flag that was not exactly `true` counted as false. So `follow=True`, as Python writes it, gave a listing that ended early, and `local=1` read from the other site | 400 |
| A body of `null` began a pass with the default program. Reading the code then showed that a parameter of `null` became an empty one | 400 |

Two things are described as they are, and not mended. A store's 416 is plain text, and not a problem document. `Allow` names only WebDAV's methods, so schemathesis's check of that header is off.

With several threads, schemathesis crashed in Python 3.11's parser. With one, each request about an unknown run or pass would cost the keeper's wait of 3 s, so a hook aims changes at runs that exist.
