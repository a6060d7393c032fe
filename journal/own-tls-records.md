# TLS records of our own, and OpenSSL's AES-GCM

crypto/tls makes the handshake, and `internal/wire/tlsrecord` carries the bytes. On one core that both sends and receives through loopback,
`BenchmarkStream` moves 0.81 GB/s with crypto/tls, 1.04 with these records, and 1.81 with OpenSSL's AES-GCM under them.
