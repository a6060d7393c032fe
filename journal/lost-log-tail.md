# What a log's silence proves

**Problem.** One zeroed sector at the end of a disk's log made Open delete 27 intact, acknowledged frames. A lost last sector looks exactly like a write that a crash tore, and Open
removed every file that the log did not name. The log's mirror is no help, since both halves of a small batch lie in the same sector.

| Option (only the last was built) | |
|---|---|
| Record the log's length elsewhere | A second sync in every commit |
| Move unnamed files to `damaged/` | Every crash would leave some, and records in a shared segment have no file to move |
| Rebuild at every start | Reads every segment, and brings back deleted copies |
| Look only where the log has not spoken | **Chosen** |

Each put accounts for its bytes, and the snapshot carries the accounts of the files that were still open. What is left over is a few gaps in the newest files. An intact record there is taken into the
index, whether or not it was ever acknowledged. No commit costs more.

Recovering too much is a fault too, in three ways:
- A record whose sync had failed can be intact in the page cache and absent from the device. So a recovered record is written over itself before it is synced.
- A record that was given up would return after its successor's deletion. So giving one up makes a checkpoint due.
- On a full disk that checkpoint fails, and a frame that was refused would return. So its trailer is wiped (`TestRecordThatAFullLogRefusedStaysRefused` fails without that).

**Relatives.** The first two were reproduced by a test before they were fixed, and the others were found by reading.
- A log or data file that could not be read was treated as zeros, and then replaced or removed. Both are now kept.
- A corrupt copy left the index first and was copied out second. With no room for that, its bytes were freed.
- A read error was always the copy's fault. On an unmounted disk, the scrubber would have dropped one good copy after another. The disk is now probed first.
- A data file that was missing at one start and put back later was removed as an orphan.

The format's version was only in the log's snapshot, so a directory without its log would have been rebuilt, and emptied, by a program of another format. It is now in every envelope's header.
