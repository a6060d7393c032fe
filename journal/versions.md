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

## f8cda1f beside the build before it

This is the detail behind [docs/formats.md](../docs/formats.md).

The two builds save, repair and process frames side by side, with these exceptions.

| The change | What the older build does | So |
|---|---|---|
| A ledger that is begun or restored has its [founding](ledger-amnesia.md#foundings) in its terms | It takes such data for damaged | Those members cannot go back |
| A deletion lists the lives of the buffers that took its frames | A keeper stops committing, says that `the ledger holds what this keeper cannot read`, and shows upgraded machines as silent. A buffer or a store takes no more records. Frames are still taken and kept | Delete no run until every node is upgraded. If you have, finish the upgrade: nothing can go back |
| The ledger lists the keepers whose cluster file names an archive | A keeper stops committing in the same way | With an archive, upgrade the keepers in quick succession. They cannot go back |
| A deletion records what was demanded of the archive, and that list has each keeper's serial | A keeper takes the list for another archive's, and refuses to delete. It purges any deletion that was checked, as before | With an archive, delete again each run that is in its grace once the keepers are upgraded |
| A task's lease and result name its replaced inputs and the streams that joined late, if it has any | A worker cannot read such a lease, nor a keeper such a result | Upgrade the workers first, batch jobs too, and the keepers in quick succession |
| Stores are asked for checksums with `digests`, and no longer with `digest` | Nothing is compared between the builds. A new keeper says that the sites `are comparing checksums` for as long as a store is old, and calls no backfilled frame on that store `saved` | Take that for `up to date` until the last store is upgraded |
| A change [names a version](../docs/wire.md#requests-that-arrive-late), and a run's record lists its corrected ends | A keeper carries out a request that arrives late. A node drops the list, so the end with more corrections stands | Correct no end while the sites are apart, until every node is upgraded |
| A frame's copy has an [origin](../docs/wire.md) | It passes over the origin, and goes by clocks alone if a name is used twice | Nothing |
| A restore opens its run with `exact` and `file_sources` | A keeper answers 400, so the new `run restore` fails | Restore runs once the keepers are upgraded |
| The bundles of a run that nobody opened describe its prompt pass | A keeper gives them their old names, so the sites' names differ while only one is upgraded | Archive such a run once the keepers are upgraded, and again if it was archived before and is not yet deleted |
| A cursor of results begins with a hash of its listing | A keeper answers 400 to such a cursor, so a listing that moves to it ends with an error. A new keeper takes the old form | Upgrade the keepers in quick succession, and start such a listing again |
| Results can be listed with `?beyond_end=true` | A keeper ignores that without a word, so `redo WORKER` passes over the results beyond a run's end | Repeat `redo WORKER` once the keepers are upgraded |
| A keeper's `watch` can ask whether machines that its cluster file lacks are running | A buffer or a store passes over the question, and a keeper that restarts with an old file takes those machines for removed | Give every machine the new file first |
