# Versions: stop at a file, refuse a message

**The problem.** The ledger's stored formats once changed with no version, and an older directory would have been set aside as damaged. Messages had no version at all.

**Files.** The `owner` file of each data directory now begins with its format, and is checked before any role opens anything. Its checksum tells another format from damage.
A node that finds another format stops, and changes nothing.

**Messages.** Each carries a header with its protocol and the sender's build. HTTP/2 sends a repeated header as one byte. These were weighed on paper:

| Option | |
|---|---|
| The version in the TLS handshake (ALPN) | It is checked once a connection, but a mismatch is a bare TLS alert that names no build |
| A node stops when it meets an unknown message | This is what we first meant to do. But one machine with the wrong build, or one batch job, could then stop every buffer, and buffers hold 90 seconds |
| **The message is refused with 426, logged, and shown in the status** | Chosen. Nothing in the message is read |

The same header gives the status its list of builds, with no new message.

**What is not shown.** There is only one protocol so far. The test of mixed builds runs the same source under two build names.
