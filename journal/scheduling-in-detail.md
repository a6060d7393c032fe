# Scheduling in detail

This is the detail behind [docs/links.md](../docs/links.md), with the thresholds as they stood at c857a431. The manual gives only the rules that an operator can notice.

## The links

Each site has one link. Eighty buffers and the other site's stores send over it, and all of the site's stores receive. No router
ranks their packets, and nobody configures the link's capacity. Butterfly treats it as **one queue of copies, in one order**, of which a *window's* worth is crossing at a time.
A buffer decides [which copies to order](../internal/buffer/custody), and the site [which cross next](../internal/flow/link). [Flow control](#flow-control) explains the window.

### Which copies are made

1. **Both sites take every frame, oldest first.** Each goes to its home store, unless that is [slow or busy](#slow-stores).
2. **A site that is down, or over four seconds behind, skips frames.** Unless they are pinned, the other site then holds them, by an extra copy or a [parity](../docs/parity.md), and the buffer lets them go. Backfill brings them later. Beside parity, a buffer that is half full waits only for copies that have begun.
3. **A late buffer sends each frame to one site, and the other site fetches it from there.** A short uplink then carries each frame once, and two short links add up. [Flow control](#late-buffers) has the rule.

A frame crosses a link once, even if its transfer breaks. A site that has read a whole frame is given up to 16 s to write it before it counts as behind. An extra copy that has become needless is stopped, and so is a copy whose order has gone to another store.

An overload cannot outlast its cause. The site that is further behind makes no extra copies, and backfill yields to its live frames. So a frame costs it no more than usual, and it gains on the detector.

### The order

| Rank | What | Within the rank |
|---|---|---|
| Output | A pack of results, a parity, and any copy whose class has had less than [its share](#frames-come-first) | oldest first |
| First, Live, Extra | The copies that free a buffer: a frame for the quicker site, for the other site, and for a neighbour | oldest first, all three together |
| Stranded | A frame that a late buffer has sent to the other site, or one that nobody has processed, for a site with free workers | oldest first |
| Late | A spare copy, a frame that its buffer has just let go, or one of a stream's eight newest | newest first |
| Prompt | An output of a pass that every run gets, or a file | oldest first |
| Backfill | A frame or such an output that is owed | oldest first |
| Background | An output of a later pass | oldest first |

### Frames come first

All that a store sends or takes belongs to one of four classes, and yields to those before it. So that none starves, each is always allowed its share.

| Class | What | Share |
|---|---|---|
| Frames | The copies that buffers order | |
| Prompt | The reads and outputs of the passes that every run gets, and files | 1/5, beside the reads |
| Backfill | What a site is owed | 1/64 |
| Background | Later passes, downloads, bundles, checks of the archive, and scrubbing | 1/64 |

Large outputs therefore slow their pass, and not the detector. While frames are late, downloads also get an eighth of what the store's network has to spare.

### Slow machines

A keeper asks a frame's home to fetch what its site is owed. The link serves those fetches in one order, so one that later ones have overtaken shows a slow machine at one of its ends.
Nothing moves while the link is full. It has room once no fetch waits at stores that have carried half of the last minute's bytes. If the rate has halved too, all fetches that are left count as overtaken.
After two seconds of being overtaken, or twice a usual store's time for such a frame, the slower end keeps only as many fetches as it has lately finished. Its others move together to the frames' next homes, or to another store that has them.
The machine gets no new fetch for some seconds, and for up to a minute if it finishes none.

An extra copy or a rebuild goes to a store that has few under way. Workers read from, and outputs go to, the usual store unless it has taken twice as long as the others in the last half minute.

Keepers spare a buffer's uplink. They fetch from the other site whatever that has. They fetch from a buffer only if its oldest frame has reached no site for ten seconds, and the stream's second site waits for twenty.

### Exposed frames

If a store is lost while the other site is away, the frames that it held are *exposed*: one more loss would destroy them. For up to a third of `deadline`, their repair comes first.

- It has the rank Extra, and so goes before newer frames. If that would fill any buffer's unpinned room beyond three quarters, it has the rank Prompt.
- Once a repair has taken two seconds, the site begins no new task. Holds that follow each other delay a result by no more than that third together.

After that time it is backfill. So is the second copy of a frame that the other site once had. Those copies stop at 90% of a store, unless all of them fit in half of the site's free room. A frame that the other site never had gets its second copy wherever there is room.

### When the disks are slower than the link

The same order holds at a store's disks. Each is given half a second's writing, and the rest waits where it can still be overtaken.
A store asks for no more of the window than it can take, and calls itself *busy* while less than a third of its disks or its network is spare.

Nobody waits for the scrubber, or for the reads that come before an extra copy is dropped. They take at most a quarter of a disk's time beside other work, and 1/64 while work is late and the disk has writes waiting. The drops of a store that is draining, or over 85% full, keep the quarter.

### Limits

- A frame is sent on only once its buffer has made it durable.
- Keepers find a slow store only by comparison. If all that a site is owed has one home, or one source, nothing is moved.
- A fetch that has begun is finished even if it has been moved, so a few frames may cross twice. The surplus copy is then dropped.

## Flow control

A site's stores keep its link full, and fetch [the most urgent copies](#the-links) first. Nobody has to tell them how fast the link is.

A keeper measures the link, and sets a *window*: the number of bytes that the site may be fetching at once. It shares the window among the stores as *credit*. Each store then fetches the copies for which it has credit.

### Pieces and connections

A store fetches a copy in pieces of up to 1 MiB, over long-lived connections to the node that has it. It asks for two round trips and 0.1 s of data ahead on each connection, so that none is idle for a round trip. A slow connection therefore carries fewer pieces, and a copy that loses its credit is soon off the link.

A store uses as few connections as will do, which is two to four for a 50 MB frame at 50 ms. TCP learns a connection's rate from what it has carried, so many connections would each learn only a low rate.

Pieces are written in order, because the copy's checksum needs that. A piece that arrives early waits in memory.

Connections never wait for a disk. A store stops asking for a copy's pieces when half a second of writing, and at least 4 MiB, is queued for it. If more copies are stopped than the store has disks, counting at most two a disk, then less urgent copies wait too.

The store verifies and syncs the whole copy before it acknowledges it. If a connection breaks, its pieces are asked for again. If the source fails, the store keeps what it has, and fetches the rest from any node that has it.

### Credit

Every 25 ms, a store with work tells a keeper which copies it wants, and their sizes. At a site of over 50 stores it waits for up to 100 ms while none of its copies begins or ends. The keeper fills the window with the most urgent copies of all stores, and answers with that store's share. TCP shares the link evenly among whatever is let in, so urgent copies (the ranks up to Extra) count one and a half times against the rest.

A store that stops reporting keeps its share for a second. If a keeper does not answer in 0.75 s, the store asks the next. If none answers, each store gives itself credit: at once for urgent copies, and after four seconds for all. Frames are then still saved, but the order holds only within each machine.

Three rules limit what a store may want:

- It wants no more from one source than that delivers in 1.8 s, so a slow or dead machine holds up only its own frames. A source always gets a sixteenth of a copy or of the window. What was asked of one that has been silent for a second no longer counts as on the link.
- From a [late buffer](#late-buffers) that is *outpaced*, it wants only what arrives in about 0.4 s. Those slow copies would otherwise fill the window and leave the link half empty. This ends when half of the buffer is frames that no site has.
- If twelve of the site's quickest connections could not carry a copy in 0.6 s, it wants only what they carry in 0.2 s. More copies then cross at once, and so slow connections still fill the link.

### The window

The window is 0.6 s of the best rate at which bytes have lately arrived, as in TCP's BBR. On a very long route it lasts two round trips. While the link has room, a larger window brings a higher rate, so it grows until the link is full. It starts at 256 KiB and opens within two seconds. It is kept while nothing is sent, and when another keeper takes over. `butterfly_keeper_link_window_bytes` shows it.

A slow machine or a slow copy can look like a full link, so the keeper tests for both:

- If one machine has had most of the link for some seconds, the window is made much larger for a moment. If that brings nothing, the next test is half a minute later.
- A window that stays full is doubled for a moment every six seconds. If more then arrives, it stays up to four times as large. That gain is halved every 25 s, unless the rate falls with it.

If the link's queue shows as delay, the window is kept smaller, as in LEDBAT. The aim is a queue of a fifth of a round trip, or two fifths while the site catches up. The delay is how far the least round trip exceeds its recent best.

A busy machine, a queue on the way out and a longer route are each told from the link's queue, and do not shrink the window.

### Capping a link

To leave part of a link to others, add `max_rate: {corbel: 2GB/s}` to the cluster file and run `butterfly cluster apply`. Corbel's stores then take a mean of 2 GB/s at most, the most urgent copies first. What does not fit is owed, as in an outage, and `butterfly status` names `max_rate` as the limit.
The cap does not count what a site sends, workers' reads or downloads, and does not hold while none of the site's keepers answers.

It yields while any buffer has used half of the room that its pins leave, keeps a frame waiting, has a full or failed disk, or sends without being heard by the keeper. `butterfly status` then warns.

### Late buffers

A buffer that keeps up sends each frame to both sites at once. It is *late* when a frame has reached neither site in 1.5 s, plus a second for each 100 MB. It then sends each frame to one site, and has the other fetch it from that site's store. A pin lasts until the second site has acknowledged its own copy.

While a buffer is late, its uplink carries only frames that no site has, and only a few at a time, so that the oldest finish first. An order that waits at one site while the other finishes later ones moves to the other. If the second site has not fetched an unpinned frame in 8 s, or in 2 s once the buffer is half full, the first site holds it by an extra copy.

When the buffer is on time again, it sends a growing share of its frames twice, and all of them after 20 s. If that makes it late, the share falls again. So an uplink of 1.5 times the data rate settles at sending about every other frame twice.

Sending once costs the stores an extra read, so it cannot help if they are the limit. A full store or link slows all connections alike, so each store compares a buffer's connections with those from the other site. If they are under half as quick, the buffer is outpaced, and its own uplink is the limit.

A store says that it is *full* when it uses over four fifths of its disks or its network. A buffer whose frames wait mostly at a site's full stores goes on sending twice, if its uplink has carried that much in the last 20 s. Otherwise it does so only if both sites are full and neither finds it outpaced, or if its copies queue at the disks of most of its stores at one site.

### Slow stores

A buffer times the copies that it orders, to a store or from it, and compares each store with the usual time at its site. One that takes twice as long gets no new copies while most others are quicker. A stream leaves its home for one of its next two homes if that has been twice as quick. It stays there until its span ends, because each move adds a range to the catalog. Extra copies and parities go by the same times.

A store that gets no orders counts as usual again after a minute or two, and is then tried anew. An order that has not begun moves to another store when orders that were given two seconds later are done. One that has begun moves too, if it would be done sooner by starting again, and the stores are not full. A second copy that crawls from a slow store comes from the buffer instead. While a stream's store is busy, each frame goes to the store that should finish it first.

### Limits

- A buffer finds a slow store only by comparison, so a lone stream may stay on a slow home for a while. An extra copy cannot leave a slow source.
- On a link with one long queue, the copies that cross beside an outpaced buffer's can take up to a third of its speed, until half of the buffer is full.
- A link that drops packets and shows no delay is only about 80% used at a round trip of 200 to 300 ms. [The journal](scheduler.md#the-links-limits) has the figures.
- On such a link, BBR now and then slows one connection to a crawl. While a site catches up, about one live frame in a hundred then takes four seconds or more. The worst seen took 16.
- A store stops asking for pieces while 64 MiB are unwritten, plus 16 MiB for each further disk. A fast store allows 0.15 s of its intake, up to 256 MiB. That carried 2 GB/s at 50 ms, in the simulation only.
- A disk that turns slow is given copies until its writes have shown it. The store's other copies may then wait for some seconds.
- A store opens up to 32 connections to each source, and closes them after five idle minutes.
