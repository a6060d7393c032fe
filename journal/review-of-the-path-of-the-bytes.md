# A review of the path of the bytes

A tester who wrote none of it attacked [our TLS records](own-tls-records.md), [the buffer's memory](a-frames-bytes.md), [the hand-over to programs](handing-over-a-frame.md) and [the clients' reading](timing-every-interface.md).
The clusters were real processes on one machine with AVX-512. In those marked *mixed*, every second node had Go's AES and the others had OpenSSL's.

## What broke

| Bug | What happened | State |
|---|---|---|
| [6520](bugs/bug-6520-a-quota-fails-every-repeat.md) | Under a quota, a buffer answered every repeat of a 270 MiB frame with 500, and the frame was lost | Mended |
| [6521](bugs/bug-6521-a-frame-took-its-programs-room.md) | A program that reserves scratch room failed on every attempt, since its frame waited on that disk | Mended |

Both came from a saving of memory that trusted a full disk to look full.

## What held

| Attack | Outcome |
|---|---|
| A reading of `tlsrecord` against RFC 8446: nonces, key updates, padding, limits, alerts, the handshake's last flight, and OpenSSL's memory | No fault was found. As in crypto/tls, a stream may end between records without an alert, and HTTP's lengths show what is missing |
| 40 pairs of connections for 25 s on each build, with random sizes, read deadlines under 0.3 ms, key updates, concurrent `Close` and constant garbage collection | 153 GiB and 215,000 timeouts, with no wrong byte |
| curl with each cipher, without ALPN, with a retried hello, slowly and in chunks | Every frame came back whole. TLS 1.2 and plain HTTP are refused clearly |
| `openssl s_client` with padding, records of 512 bytes, and 40 key updates within one frame | All were taken |
| A proxy that passed single bytes, delayed them or joined flights; then 40 flipped bits and 40 cuts | No broken upload was kept, and each repeat got 201 |
| The Go, Python and C++ senders through 85 flips and cuts, in both directions (mixed) | All finished. The Go sender's 40 frames and 79 of Python's 1,000 were compared with what was sent |
| A buffer revoked while `butterfly send` had a connection to it (mixed) | The command named the next frame as doubtful and failed, and the store that was asked did not have it |
| Buffers, stores, keepers and ledgers in a root directory with only the static binary, `/proc`, `/etc/hosts` and their own files, under host names | The cluster was founded and saved a frame. `scripts/release` also worked |
| Frames from 0 bytes to 8 MiB, around multiples of 16 KiB, 64 KiB and 1 MiB, with wrong checksums, short bodies, repeats and chunks (mixed) | Only the right bytes were kept |
| A buffer's ext4 that died, froze or filled in the middle of eight uploads of 50 MiB (mixed) | With `until=copied`, up to three got one 500, and their repeats were relayed. Without it, none did when the disk died or froze. Both sites had every byte |
| The same filesystem shut down without a flush, with eight frames that no store had yet (mixed) | All reached both sites after the restart |
| Two parities a group, while stores were paused and killed for 45 s (mixed) | No crash, and a buffer of 157 MiB at most. All 282 held frames survived the loss of a store |
| Those frames and one of 256 MiB, given to programs by file, by `/dev/stdin`, in a pipe, resident and shared. The Python ones kept views of earlier frames (mixed) | All 336 outputs were right |
| Four huge frames at once on a small scratch disk, and programs that filled it | The attempts were handed back, and then finished |
| `get` with a gap among the frames, a reader that stalled for 130 s, a site's store killed meanwhile, and 24 such commands at once | The bytes were right, or the error named the frame |
| fsspec's ranges around the first MiB, empty files and a full destination; uproot across the deletion and reuse of a run's number | A new opening gave the new bytes. An old one gave its own bytes or an error |

## What was not reached

- A real quota: the kernel had none, so a seccomp filter gave `EDQUOT`.
- A name server, a processor without AVX-512, and the replacement of a key after 275 GB, which only the package's own test covers.
- A power cut at a store, and a scratch disk that changes a huge frame after its checksum has held.
- The senders' wider window for small frames at an overloaded buffer.
