# Memory that others can tie up

**Problem.** An independent review took a buffer to 1.5 GB from one HTTP/2 connection with no credential. It sent 20,000 requests with large, compressed headers, and never
made room for the answers. With a batch job's credential it reached 2.2 GB, by beginning hundreds of 4 MiB messages and finishing none. Each request was bounded. Their number was not, since
a keeper needs tens of thousands of calls on one connection, and all callers had the same allowance.

| Option | |
|---|---|
| Fewer streams on an HTTP/2 connection | Go's server has one setting for all callers, and a caller can open more connections |
| One budget for the whole node | The attacker would use it up, and the detector would wait |
| **A budget for each credential, and no HTTP/2 without a certificate** | Clients were already given HTTP/1.1 whenever they offered it. Only one that offers nothing but HTTP/2 loses |

Only the last was built. The budget is counted in *places*. A worker's jobs share their node's, because its key can sign any number of jobs. A worker that has none left loses its connection
and gets no answer, since over HTTP/2 the refusal itself would be held for as long as the caller likes. For the same reason a worker's answer keeps its place until it has been sent.

The review's program, once for each row, against a worker with `max_slots: 3000`. A buffer idles at about 50 MiB.

| | No credential | A job's credential |
|---|---|---|
| Before, as the review measured it | 1.5 GB | 2.2 GB |
| Places of 64 KiB, with headers not counted | 58 MiB | 1,045 MiB |
| **Places of 16 KiB, with headers counted** | 53 MiB | 250 MiB |

Our first size was that of the largest headers, so that they need not be counted. But a worker's allowance grows with its slots, and 12,000 such places came to most of a gigabyte.

**What outlives a request.** A keeper remembers each worker process for three seconds, and one key can pose as any number. It kept every attempt and every program that a heartbeat named, up to 4 MiB a process.
It now keeps 16 forged attempts at most, and only the programs that its cluster file lists. We found this by reading.

**Still open.** A transfer at a store takes one place and a MiB or two, so a reader with the default limits can hold about 1,500 of them, and a worker four for each slot. Counting them at their true size
would refuse an honest farm that starts all at once. Connections that make no request are not counted.
