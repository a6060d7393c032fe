# What the operators' pages leave out

**The problem.** The operators' and maintainers' pages had 25,900 words, and buried the usual case in exceptions. Installing stopped before the first run, and the stored formats were in the journal, where some had gone stale.

**What we did.** Installing and the formats each got a page. Five pages were merged into others. The scheduler's thresholds moved to [an entry of their own](scheduling-in-detail.md), and the rare cases to the list below.
The aim was 13,000 words, and we missed it: the settings, procedures, alerts' cures, formats and installing alone take 9,000. Moving the maintainers' pages out of docs/ would have lowered the count, and helped no reader.

The cases below are as the manual gave them at c857a431.

## Runs and the cluster

- A stream that has only `--from` ends where the run does, so `run end --frames` then takes one more than its last frame's number. If the run ends before the stream begins, the stream still owes its first frame.
- An issuer's token with `butterfly.control` can change an extent. The detector's token gets 409.
- An outage lengthens a deletion's grace, and restarting every keeper begins the grace again. After `--now --force`, a silent store's unseen copies come back as late frames.
- Deleting a run with frames from before disk format 3 needs `--force`, and an answer from every buffer, store and disk.
- `cluster show` and `revoke --list` exit 3 if only cut-off keepers answer.
- A site in maintenance keeps its workers busy while the other site has none, or a frame has waited for a third of `deadline`.
- A cluster that an earlier release founded in too small a shape still starts, with a warning.
- A store that starts with a newly edited file goes by its `site_networks` at once. An edited file that gives a site a new archive needs that site's stores to have started with it too. [The map's entry](cluster-map.md#when-an-edited-file-becomes-the-map) has the other rules.
- `butterfly_certificate_expiry_timestamp_seconds` shows which nodes have a renewed certificate.
- Under HTCondor, a worker should be a vanilla job, with the cluster file and the credential in `transfer_input_files`, and `request_cpus` equal to `--slots`. Under Kubernetes it should be a Job, with the credential in a Secret and an `emptyDir` as `$TMPDIR`. Neither has been tried.

## The archive

- Work that fails is tried again, and `status` gives the reason after three failures. It also names a request that is unanswered for 30 s, and a tape that has brought nothing for an hour, or 13 hours in S3.
- A site asks its tape for up to four runs at once. If a stream's bundles had left the archive's disk before the reading that follows their copy, that reading counts as the tape's. An eviction repeats a reading that is older than `scrub_period`, unless the stores are over 90% full.
- With `trust_tape`, the scrub reads only what is on the archive's disk.
- An evicted frame that both archives lack is recorded as `destroyed` once every store has denied it too. It stays `unknown` if its bundle is only damaged, or went with an archive's manifest, address or identity. If the bundle is put back, the frame is `saved` again.
- If an archive's identity file is gone, the site looks for every bundle at once. An archive that has the other site's mark does not count as the site's own.
- A deletion also needs each archive to have the run's present end, and the archived passes' outputs. While a site's archive is sent what it has lost, the grace stands still.
- Other bytes that are sent under an evicted name become a conflict, and are never served in the frame's place.
- `run restore` also refuses if a bundle in the same directory has more frames, or if this cluster took the run and knows of more.

## Security

- A pass that the cluster file no longer names, or that is older than owners, can be controlled only by an admin.
- Nodes fetch an issuer's keys every ten minutes, so a withdrawn key works until they next reach the issuer.
- Up to 768 connections without a credential are spared on machines that have sent frames.
- A keeper that refuses a map's looser safeguards keeps the earlier ones after a restart too. With an empty disk, it trusts the file that was signed for the map, or else its own.
- A node takes a revocation from one keeper, or from two other machines that agree. One that reaches neither goes by its own disk. Keepers tell a sender of a revoked certificate in the header `Butterfly-Revoked`, even if its token has expired.
- One identity with the process scope is meant to get at most half of the room for outputs, though bug 7041 lets it take more. It can use up `file_share`.
- A job's sandbox hides Slurm's spool, `SLURM_JWT`, and the sockets of MUNGE and `sackd`.
- Another node's data directory is not made read-only if it hangs when the program starts. If it is no mount point, `namespaces` may make its whole disk read-only, so that the disk can still be unmounted.
- Under `landlock`, a program can write through its links, change any task's scratch files, and change the modes of other nodes' files. Under either kind, it can change the scratch files of a worker that started later or has another `$TMPDIR`.

## Disks, parity and the ledger

- A store with no working disk exits. New copies leave about a hundredth of each disk free.
- A buffer keeps each upload in memory, to relay it if the disk fails. Beyond 256 MiB of uploads it leaves that to the shipped senders, which get 500 and send the frame again.
- If the log or a data file is removed while it is being written, the next write fails, and a new file is begun. Its copies are replaced once something misses them.
- Rebuilding one byte from a parity reads up to about nine. For an evicted frame, a parity is dropped on the word of a store to which the archive has confirmed that frame.
- The ledger's lead moves to the readout when it can, so the loss of a site costs no election. A keeper leaves a member that has not served for a second.
- Memos, such as the proofs that calibrations are whole, are in no backup. Keepers work them out again after a restore.
- A listing fails at a lost pack. Once the loss is on record it answers 410, with a cursor for the rest.

## The wire

- With three buffers or more, a standby takes frames only once it has reached another buffer or a store. Until then it answers 503 with `Retry-After`, or 507.
- Pins alone shut out no frame: beside them, one frame at a time may go beyond `capacity`. Sites that are twelve seconds behind get less of the room beyond `capacity`.
- Nodes choose `TLS_AES_128_GCM_SHA256` unless an end lacks AES instructions, and replace a key after 2^24 records. A node checks its cipher against a known answer at each start, and names the library in its first log line.
