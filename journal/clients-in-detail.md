# Clients in detail

The manual gives what users of the [senders](../docs/readout.md), the [commands](../docs/commands.md) and the [dashboard](../docs/dashboard.md) need. These rare cases and thresholds buried that, so they are kept here, as they stand in 0.2.0.

## Senders

If a buffer has lost a frame or is silent, and none takes the frame again within 30 s, the flush fails and hands it back with its bytes. Of a frame that was forgotten, it gives the name. Each is reported once.

Python, C++ and the command do this while the buffer acknowledges uploads within 150 ms. To turn it off in Python or C++, lower `connections`. In Go, call `Send` from a few hundred goroutines.

A sender times each frame, from when it offers it to a buffer until a second machine has it. That covers the buffer's network in both directions, its disk and its processors. A frame is *late* after two seconds.

- While the stream's own buffer has no late frame, it gets every frame, and the standbys get none.
- Otherwise a frame goes to the first standby that has no late frame. If all are late, it goes to the buffer that should finish it first, by its measured speed. A standby must be twice as quick as the stream's own buffer.
- An acknowledged frame that is late is offered once more, to a buffer that keeps up and whose queue is not growing. The sites keep one frame, however many buffers took it.
- A frame that has waited two seconds in the sender's queue goes to the buffer with the fewest uploads.
- A buffer that was late is tried again with one frame, once it has been idle for five times as long as its last frame took.

Time in which a buffer hears no store, as in an outage of both sites, does not count. An upload that still moves is never broken off, but it stops counting against the sender's connections.
Python's and the C++ sender have four requests on their way at once, and the command has three large frames.

The status warns only when a stream's own buffer is down, or has taken none of its frames for ten seconds.

In your own project, use `add_subdirectory(butterfly/cpp)`, or `find_package(butterfly)` after `cmake --install cpp/build`. Then link to `butterfly::sender`. It needs C++17. With libcurl older than 7.87, the destructor waits for any lookup of a name to end. Ignore `SIGPIPE`, as the example does.

`on_retry` is called whenever no buffer has taken a frame. `on_loss` gets a frame that was durable, if its buffer no longer vouches for it and none takes it again.
Without `on_loss`, `flush` throws such frames in a `butterfly::UnsentError`. It always throws one for frames that were forgotten and may be lost.

If you limit their number, call `SendQueued` with the time that the frame has waited for its turn, and leave `SlowUploads()` out of the count.

`Client.Send`, and `Client.send` in Python, fail over too, but keep no frame after they return. They leave a buffer that is only slow much later or never, so use a sender for a detector.

A process that ends without a flush sends its queue first, and exits 1 if that raises. So does a child of `multiprocessing` that is terminated, as a `Pool`'s are. Its threads can queue no more frames from then on. A `Pool` ignores its children's status, so flush within the task.
The sender's threads need the interpreter's lock, so a loop that computes in pure Python slows them.

## A buffer's fault at full rate

[full_rate.py](../cpp/tests/full_rate.py) sends frames of 50 MB at 150 MB/s from C++, and takes the buffer away for 4 s just after it has acknowledged a frame.
Each row is one trial, with the whole cluster on 14 cores and its disks in memory.

| The buffer is | Frames read back with the checksum from the source | From a frame's close until it was durable, at worst | The readout's memory, at most |
|---|---|---|---|
| Killed | 31 of 31 | 0.6 s | 271 MB |
| Paused | 31 of 31 | 1.5 s | 521 MB |
| Killed and wiped | 31 of 31 | 0.5 s | 265 MB |

It has not been run across a network, or through a buffer machine's loss of power.

## The command

- `send` exits 0 only when every frame is durable in its buffer, which is not yet *saved*. It adds a note if nobody has opened the run, or it has ended before those frames. It names each refused frame at once, and exits 6 even if it is interrupted. An interruption stops its reading, and what it has read from a pipe still has `--patience` to reach a buffer.
- `get` of a whole run or pass fetches all that there is, says how many are lost or failed, and exits 3 if more is to come. With `--pass` it fetches an output's replacement, if there is one. `file get` and `get --local` never do.
- `get` and `export` still write their files when they exit 3 for an incomplete result.

Records are numbered from `--first`, or else from `--extent-from`, or else from 0. `send` follows the rules of all senders, with 512 MiB of memory.

It refuses what may be only part of a frame: a record that is cut short, bytes at a pipe's end that do not fill a frame, and a file that changes or is open for writing.
`send` sees that a file is open only on Linux, on a local filesystem, when run as its owner or root. `file put` refuses open files and pipes too.

| In the pattern | |
|---|---|
| `{frame}` | The frame's number, so `run7-000012.raw` is frame 12 |
| `*`, `?`, `[…]` | Match as in a shell, and so never a leading dot. A `*` beside `{frame}` takes none of its digits |
| No `{frame}` | Files are numbered as they come, from `--first`, and those that are already there oldest first. The numbers are recorded in `DIR/.butterfly-RUN-STREAM`, or in the file that `--numbers` names. Keep it until the run has ended, so that a restart gives each file the same number. A file is known by its name, so use each name once in a run, and do not rename a file to another name that matches |

**Write each file under a name that does not match, and rename it when it is whole.** The pattern is your word that such a name is a whole frame, so do not end it with `*` if a copier adds a suffix or a frame has sidecar files. An interrupted `rsync --partial` or `-P` gives half a file its final name, so use `--partial-dir=.partial` instead. A file that is seen being written under its own name is not sent.
The command warns of two files with one number, or a name that matches in two ways. It goes on without them, and fails when it ends.

Until the run has ended, a gap of over 1,048,576 lost or unknown frames, as a stray frame number leaves, has a row only for its first.

The tools for testing are in a second program, `butterfly-lab`. Its `bench` sends 5 GB through new clusters that it has warmed up, checks every frame, and compares the time and CPU with [the floor](../journal/bench-floor.md), which does only the hops, checksums and writes.
`bench overload` offers a cluster on two cores ever more small frames. The results a second should not fall.

## Attributes

| Where | |
|---|---|
| A GET of the frame | The same header |
| A program | `$BUTTERFLY_ATTRIBUTES`, which is `{}` if there are none. A resident program's line, and each line of `$BUTTERFLY_INPUTS`, has `"attributes"`. `try --attributes` sets them |
| Go | `Attributes` of `client.Reader`, `client.Frame`, `program.Frame` and `program.Input` |
| Python | `client.attributes(run, stream, frame)`, and `attributes` of `Frame`, `Task` and `Input` |
| `where`, `export`, the dashboard, a bundle's index | They show them with the frame |

`--since` is included, and `--until` is not. A frame with no `time` goes by when it reached its buffer.

With `--names`, each file gets its frame's `name`. A frame keeps its usual numbered file if another of those fetched has the same name, if the directory has
other bytes under that name, or if the name has a slash, a backslash or a control character, or begins with `.` or `-`.

Every `checksum`, `xxh128` and `adler32` is of the frame's bytes alone. A frame with attributes also has a `content_checksum`, which covers both.
If a conflict's contents differ only in their attributes, `where` lists these, and `get --checksum` takes them.

## Reading

If the outputs are ROOT files, `uproot.open("butterfly://runs/7/passes/prompt/streams/s002/frames/1")` fetches the first MiB of the file at once, and after that only the byte ranges that it needs. So does `fs.open`.
All that is read from an open file comes from the bytes that it had when it was opened. Nothing is remembered from one opening to the next.
`fs.cat(frames)` reads eight files at a time, and `fs.get(frames, "out/")` copies them all in that way. Frames' names repeat in every stream, so files of one name keep the directories that tell them apart, as in `out/s002/frames/1`.
To cache local copies, use `simplecache::` or `filecache::`. `blockcache::` and `cache_type="mmap"` are refused, since they can give zeros for bytes that they never fetched. So is `same_names=True`, since names repeat.
A path that names a file, such as `adc[0].txt`, is never taken for a pattern.

`Client.get` and `output_files` read an output's replacement if it has one, and raise `IncompleteError` while that is provisional. An fsspec path always gives the same bytes, so a listing has a replacement as `N.REDO`. Resuming a listing raises `IncompleteError` if a correction of the run's end has changed the results already listed.

**A listing is complete, or it is a 503.** It has every frame and committed output that either site can serve, except outputs beyond the run's end. It fails if one that exists is only on stores that are down,
if a destroyed output has yet to be made again, if a run has ended and one of its frames is still on its way, or if the keeper may be behind. It first waits up to 3 s for what is missing. Ask again later, or at the other site.
A paused pass makes no output again, so resume or discard it.
Lost frames, failed results and a cancelled pass's destroyed outputs have no file, so find them in the manifest. An open run or an unfinished pass will get more files. A run's directory leaves out its discarded passes.

davix and gfal2 get 503 for a `HEAD` of a directory. They ask that only after a `PROPFIND` has failed, and would take a 200 for an empty file. Each range counts as 64 KiB against the reader's limit.

- A reader that has had a backlog for 5 s skips to the newest slice. That slice's `skipped` counts those left out. A run that was named and has ended is read without such skips.
- While several runs are taken at once, a reader that names none follows the newest.
- A stream is part of only the slices in its extent.
- A slice does not wait for a lost or evicted frame. `missing` gives its stream as `lost` or `archived`. A slice with no frame at all counts as skipped, but the last of a named run comes all the same, to say so.
- A slice waits 10 s for any other frame, and then comes with that stream as `unknown`. Later slices do not wait for the stream until it sends again.
- If a keeper or a site fails, the reader goes on at another from where it was. Nothing is queued for a reader, so one that hangs costs the cluster nothing.

## Catalogs

- **A site whose stores have restarted** gives no catalog until it has heard from the other site or from all buffers. If its keepers have restarted too, and a buffer has not answered since, it says that it may be behind on the earlier runs that have not settled.
- With three buffers or more, a standby tells another machine before it takes a frame. So if it falls silent, all other buffers and stores together can deny the frame for it, until one of them restarts or the map changes.
- **A pause confirms no gap.** A frame that nobody has offered stays `unknown` until its run ends, or until its stream has gone on for twenty frames, and for a twentieth of the gap's length.
- **`never_received` is checked afresh** with the buffers that answer, before it is shown. So it is not shown of a frame that one of them has acknowledged. A request that is still on its way can overtake the record.
- **A frame beyond its run's end** is saved, and listed as `beyond_end`, unless its stream has an end of its own, which it then widens. It is processed only if the end is corrected.
- **A wrong frame number costs no other frame.** The numbers that it skips stay `unknown` until they are sent, are confirmed as a gap, or the run ends, and the stray frame is kept. If the stream never reaches it, end the run with `--force`. If the stream has an extent, give that again with `--force`.

## The verdicts

| Verdict | Warning ▲ | Alarm ✖ |
|---|---|---|
| data | frames are held or unaccounted for after 10 s; a saved frame is known to be in only one location, or is on no machine that answers; no buffer is heard, or no store; a disk is from before a wipe | frames are only in a buffer after 10 s; a loss in the last minute |
| processing | the queue for workers has grown for 40 s, or is long and not shrinking; half the deadline is used; no ledger; no workers; a stalled pass that is data taking's or the admin's; a paused prompt pass; an open run whose prompt pass is cancelled; frames of a run that nobody has opened; the stores do not take the ledger's backups | a frame is past its deadline |
| readout | a buffer is silent, or it or its disk is nearly full; streams of the open run have sent nothing for three periods and 10 s | throttling is forecast, or frames are refused, or have waited 2 s for room; frames were sent to an ended run in the last minute |
| sites | a site or store is silent; a site is behind; a keeper or a ledger member has not served for 10 s | neither site answers |
| room | a store is over 90% full; archiving is stuck; a site is over half full of what it cannot evict, and will be full within 12 hours | all of a site's stores are over 95% full |

A site is judged while it is behind, or its frames wait over 2 s. A machine is `slow` if it has stood out from its peers for 10 of the last 32 seconds: with over twice their median wait, and half a second more. Being stopped for a fifth of the time more than they are counts too. So a machine is named some 15 s after it turns slow, and for about half a minute after it is mended. That may be two minutes for a store or worker that gets nothing to do. Slow machines follow any limit of a whole site. If over three buffers, workers or stores of one site are slow, one entry stands for them all.

The page shows each machine's rate and queue, as `butterfly status --machines` does. Both show each link's use of its *measured* capacity, which is the best that it has lately carried while copies waited. A link that has never been full may carry more.

Some things cannot be told. A machine without peers is never called slow, and a keeper that hears no buffer calls no store slow. If slow machines could hold a site's overdue frames, its link is named only if its queue shows as delay. And when all the buffers' uplinks turn short, that looks for up to a minute like two short links which drop packets and show no delay. In either case the verdict names the links and then the buffers.

Nodes write JSON lines to standard error. These are the ones to search for. Those that could repeat come at most twice a minute.

| `msg` | From |
|---|---|
| `a verdict changed`, `a node went silent`, `a node came back` | keepers, once for each change |
| `a loss was recorded`, `repair keeps failing`, `result not committed yet` | keepers |
| `the pins have run out…`, `refusing frames…` | buffers |
| `corrupt copy set aside` | buffers and stores, once for each |

## Events

The log is in the ledger's backups, so cursors outlast a restore, unless it lost their events. While the stores take no backup, a listing that has new events gets 503.

Without the ledger's majority, nothing is added. Keepers note their verdicts on their own disks meanwhile, and log them afterwards with their true times, so times need not rise along the log. An end, a settling or a completion has the time at which it was logged.

The log keeps the last 65,000 events. So that these span at least a week, a verdict that has come to the same level of trouble 20 times in quick succession is then logged only every 15 minutes.

A run from before the upgrade from 8af883bb gets events only for what happens to it afterwards, and its earlier late results are not counted.

## Changing the HTTP interface

| Check | Fails when |
|---|---|
| `go test ./internal/keeper/openapi` | a route, its scope, or a key of a type in `client` is in the code or the description, but not in both. It prints the lines to add |
| `scripts/test clients` | [schemathesis](../python/tests/test_openapi.py), in about 1,300 requests to a running cluster, gets a 5xx, an answer that is not as described, or a success for a malformed request |

Neither notices a new query parameter, so describe that yourself. If it is true or false, also add it to `checkFlags` in [routes.go](../internal/keeper/httpapi/routes.go).
