# TLS records of our own, and OpenSSL's AES-GCM

**Problem.** Hosts that run out of CPU lose frames. In a profile of 8af883bb's whole job, AES-GCM was 3.1 of 9.8 CPU s/GB, and copies in user space, mostly those of crypto/tls, were 0.8.
Go's AES-GCM does not use VAES, and crypto/tls offers no way to give it another. It also copies each byte twice on the way in and twice on the way out, counting our `batch` layer beneath it.

**Decision.** crypto/tls makes the handshake, and gives up the traffic secrets through `KeyLogWriter`. [tlsrecord](../internal/transport/wire/tlsrecord) then carries HTTP/1.1 connections.
Both builds have that one record layer. Its AES-GCM is OpenSSL's, linked statically by `scripts/build`, or Go's in a plain `go build`.

## Each part's gain

All figures are from four cores of a virtual Xeon with VAES and AVX-512, whose other cores and disk were overloaded. Each is the median (worst) of three alternating runs.

`butterfly-lab bench --bytes 2GB`, with frames of 50 MB and no warm-up, at ac2fae30 and cded06d9:

| CPU s/GB | Copying alone | The whole job |
|---|---|---|
| Before | 6.28 (6.31) | 8.85 (10.60) |
| Our records alone: the plain build | 5.97 (6.05) | 8.96 (9.00) |
| OpenSSL alone, put inside crypto/tls by an overlay | 5.52 (5.93) | 8.43 (8.47) |
| **Both: the release** | **4.26 (4.96)** | **6.64 (6.93)** |

In the whole job, both together took the buffer from 2.56 to 1.97, the stores from 3.26 to 2.06, the worker from 0.94 to 0.59, and the sender from 0.93 to 0.74.
The three runs of the old code differ by more than either part gains alone, so only the last row is a firm result. The plain build is no worse than before.
The two parts seem to gain more together than apart. We did not find out whether that is noise.

One core that both sends and receives through loopback, 8 MiB a call (`BenchmarkStream`):

| | GB/s |
|---|---|
| crypto/tls over `batch` | 0.85 (0.85) |
| Our records, Go's AES | 0.99 (0.98) |
| **Our records, OpenSSL's AES** | **2.08 (1.68)** |
| Our records, AWS-LC's AES | 1.88 (1.75) |
| OpenSSL's whole TLS, from C, with its defaults | 1.14 (1.09) |
| The same with `read_ahead` of 512 KiB, and a buffer of that size for writes | 0.71 (0.70) |
| The same with buffering BIOs of 512 KiB both ways | 0.99 (0.85), in a later series in which ours gave 1.16 (1.15) |

## Why not the library's whole TLS

libssl either makes a system call for each record or copies each byte through a buffer, and it was slower in each form, even with no Go around it.
It would also have needed a second implementation of our certificates' rules and revocation, in callbacks from C, and the plain build would still have needed the first.
Our records are about 500 lines with no cipher in them. The price is that their parser is ours, so it has a fuzzer and a table of forbidden records.

## Which library

Sealing and opening full records on one core (`BenchmarkSealAndOpen`), in GB/s. The second column hides AVX-512 with `OPENSSL_ia32cap`.

| | With AVX-512 | Without | How it is had |
|---|---|---|---|
| Go 1.26 | 3.6 (3.6) | 3.5 (3.5) | |
| **OpenSSL 3.6.4** | 9.5 (9.0) | 3.2 (3.1) | A ready `libcrypto.a` from conda-forge, in seconds. It adds 4.6 MB |
| AWS-LC, crate aws-lc-sys 0.48.0 | 9.0 (8.9) | 3.5 (3.3) | Built with cargo, in 80 CPU s |
| BoringSSL, crate boring-sys 5.7.2 | 9.1 (8.8) | **6.9 (6.1)** | Built with cargo, cmake and g++ |

OpenSSL is as fast as the others where there is AVX-512, has a stable interface and security releases, and needs no tool that CI lacks.

**A wrong guess: that VAES is enough.** OpenSSL, also in 4.0.1, and AWS-LC use it only together with AVX-512. On an AMD Zen 3, which has VAES alone, a tester found the release no cheaper than the plain build, with AES a third of all CPU.
Only BoringSSL has code for such processors. [A patch](own-tls-records-boringssl.patch), which applies to the commit that added it, changes to that library, and passes the tests against crypto/tls and curl.
It is not taken, because BoringSSL promises outsiders no stable interface and we would have it through another project's crate. It has not run on a Zen 3. Take it if buffers or stores have such processors.

## What had to change around it

- **net/http knows only `*tls.Conn`.** So the listener makes the handshake first, and then chooses the type. Calls between nodes, other ciphers and failed handshakes stay a `*tls.Conn`, which keeps net/http's log lines and its answer to plain HTTP.
  A client's `resp.TLS`, by which a sender sees a revoked buffer, is filled in by a `RoundTripper`.
- **A connection's age** must be counted from before the handshake, which net/http no longer sees. A late request could otherwise pass for a new one.
- **No session tickets.** crypto/tls seals them with the key that we take over, and a miscount would repeat a nonce. A client that used to resume now costs one signature more for each connection.
- **`batch` lets large calls pass.** It reads ahead only after 64 KiB of small reads. Reading ahead after one, as it did, would have copied half a megabyte after each piece's header.
- **The low-water mark.** net/http begins its next read while a body's last `Read` is still returning. After a large read it would have waited for bytes that had already come. The bytes that are due are now counted down as they are read.
- **cgo takes `AllThreadsSyscall` away,** by which nodes set their [timer slack](keepers-cost.md). The way through `/proc` needs a privilege that the shipped units lack, so the release would have lost that saving without a word. Each thread now sets its own, on a signal.
- **The simulation** sends plain bytes after each handshake, so it stays with crypto/tls and does not exercise these records. The drills do, with OpenSSL.

A connection keeps 2 KiB for reading, or 16 KiB once it has carried more. It borrows a batch only inside a call. When all 64 of a process are lent, further connections go a record at a time.

Not measured: Arm, real network cards, and the kernel's TLS.
