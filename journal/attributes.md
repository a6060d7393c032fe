# A frame's attributes

## The problem

A frame had only a number, and its only time was its arrival. Headers with a name or a detector's time got 201 and were
dropped. Experiments that write named files could not get those names back.

Attributes must be as durable as the bytes, and the same bytes with other attributes must be another content. A frame
without them must be stored as before, and a user's checksum must stay that of the bytes.

## The options

Only the third was built. The first two lost on reading the code, so they have no patch and no numbers.

1. **A trailer behind the bytes,** as an output's log and files are stored. Identity and repair come for nothing. But a
   raw frame has no result to hold its layout, so every reader needs one: ranges, listings, bundles, workers, salvage.
   Listing a stream by time would read every frame's end.
2. **A field of `frame.Copy`, and no more.** The description already travels with every copy, lies in each parity's
   header and in the archive's manifests, and is in the disk's index and trailers. But everything that compares contents
   goes by `Sum`. If a buffer and its standby took the same bytes with other attributes, both would be acknowledged, each
   site might keep a different one, and no conflict would be listed. Nothing would check the attributes from end to end.
3. **That field, with `Sum` = XXH3(bytes) XOR XXH3(attributes).** Conflicts, repair, digests, parity, eviction and recall
   need no change. Whoever hashes bytes compares with `Copy.Checksum()`, which undoes the XOR, so a damaged attribute
   fails the same check as a damaged byte. The places to change were those that hash bytes or show users a checksum.

## Smaller choices

- **The header is kept as it was spelled, but hashed by its meaning.** Spelling it anew could make it longer than the
  limit, since encoders escape differently, and a restore would then be refused. Hashing the spelling would give 409 to a
  sender that repeats a frame with its keys in another order. A bundle's index has the header as a string for the same reason.
- **Any name is accepted.** Refusing one would cost a frame. `get --names` decides what may be a file's name.
- **The attributes lie in the index,** so a listing reads no frame. The price is a larger index: pages and the log are
  mirrored, so a frame's attributes are written at least five times on each disk.
- **A parity's header may be five times longer.** A store first reads 64 KiB of it, as before, and more only if it must.

## What they cost

10,000 frames of 4 kB went through one buffer to one store at each site, with the whole cluster on two cores of a busy
machine. The three kinds took turns, three times. CPU is that of the buffer and both stores. `get` chose 100 frames by time.

| Attributes | CPU for a frame, µs | `export`, s | `get --names --since --until`, s |
|---|---|---|---|
| None | 221, 274, 349 | 0.26, 0.26, 0.36 | chose none |
| A name and a time, 60 bytes | 277, 339, 435 | 0.49, 0.35, 0.70 | 0.54, 0.29, 0.68 |
| 1,000 bytes | 399, 467, 607 | 1.44, 1.34, 1.13 | 0.93, 1.22, 0.90 |

A frame without attributes is encoded in the same bytes as before. Its cost was not timed against the build before.

## A wrong guess

The first test on a real cluster passed with no parity at all: two parities need seven stores, and it had six. The
buffer's metric showed that.
