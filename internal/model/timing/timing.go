// Package timing lists the durations that decide what users are told: when a node is down, a
// frame lost, a lease over or a stream silent. Durations that only pace work stay beside that work.
//
// None of them makes a frame saved or a result unique. Only answers from disks and from the ledger do.
package timing

import (
	"fmt"
	"time"
)

// Nodes and disks.
const (
	// Ping is how long a connection may be quiet before the peer is pinged, so that a call may be long and yet fail fast.
	Ping = time.Second
	// PeerSilence is how long a peer may send no byte at all. Its calls then fail, and it is shown as down.
	// Any byte counts, since the answer to a ping may be queued behind a large message.
	PeerSilence = 4 * time.Second
	// DiskHang is how long a disk may finish no write, or leave one call stuck, before it is out of service. A single
	// write is sized to take a tenth of a second, so a disk that falls to a fiftieth of its speed is only slow.
	DiskHang = 7 * time.Second
)

// A frame in its buffer.
const (
	// FrameLate is the age by which, on healthy links, both sites have a frame.
	FrameLate = 2 * time.Second
	// SecondSite is how long one site must have had a frame before the other skips it.
	SecondSite = 4 * time.Second
	// Relay is how long the sites have to take a frame from a buffer without a disk, beyond the time for its bytes. The detector then gets an error.
	Relay = 10 * time.Second
	// UnsavedAlarm is how long a frame may be on its way before the status says so.
	UnsavedAlarm = 10 * time.Second
)

// The catalog.
const (
	// Heartbeat is how long a buffer or a store keeps a keeper's question before it answers that it has no news.
	Heartbeat = time.Second
	// KeeperStart is how long a new keeper waits to hear from every buffer and store. Its own
	// stores may be empty or old, and whoever remembers more may be starting too.
	KeeperStart = 5 * time.Second
	// KeeperLag is how old a store's last word may be, for a keeper that cannot ask its site's other keepers what they
	// have shown. It then waits, or answers 503. A store with no news is heard within two Heartbeats.
	KeeperLag = 3 * time.Second
	// No answer can say that a frame is not about to arrive, so the machines must go on lacking it for a while
	// before it gets a loss record. That is UnseenLoss for a frame that nobody has seen, while its run is open:
	// after four lost packets in a row, TCP's next try comes at 15 s. For any other it is Loss.
	UnseenLoss, Loss = 20 * time.Second, 5 * time.Second
	// StreamSilence is the least time without a frame after which a stream is shown as silent.
	StreamSilence = 10 * time.Second
)

// Leases and results.
const (
	// WorkerBeat is the longest that a worker goes without a heartbeat.
	WorkerBeat = time.Second
	// StopNotice is how much later than its program a worker may hear of preemption. The success of a program that
	// catches the signal is held for that long. It is a second, and a little for a worker that is slow to wake.
	StopNotice = 1100 * time.Millisecond
	// LeaseExpiry is how long a worker may be silent before its frames go to others.
	LeaseExpiry = 3 * time.Second
	// KeeperAnswer is how long a worker gives its keeper beyond a WorkerBeat, before it turns to another.
	KeeperAnswer = 2 * time.Second
	// KeeperMissed takes its place if the keeper answers nothing at all, while another does.
	KeeperMissed = 600 * time.Millisecond
	// Election is how long a ledger member goes without a leader before it stands, at the least. It outlasts
	// a lost packet and its resending on a congested link. Each member draws its own, below twice this.
	Election = 1500 * time.Millisecond
	// LeaderMissed is how long a member goes without a leader before it asks whether the others have lost it too.
	LeaderMissed = 400 * time.Millisecond
	// LedgerSession is how long a keeper's claims outlive its last word to the ledger. It then reports the ledger as out of reach.
	LedgerSession = 5 * time.Second
	// KeeperBeat is the longest that a keeper goes without a write to the ledger, while any frame is claimed.
	KeeperBeat = 400 * time.Millisecond
	// SiteSilence is how long all of a site's keepers may go without one, at the least, before the other site takes their frames over.
	SiteSilence = 1500 * time.Millisecond
	// NeighbourSilence is the same for one keeper, whose own site takes over. Its workers have moved by then.
	NeighbourSilence = WorkerBeat + KeeperMissed + KeeperBeat
	// BuildLead is how long a build must have been the commonest before a pass takes it, if absent workers could outvote it.
	BuildLead = 5 * time.Second
	// OpenConfirm is how long a run's opening or end waits for the ledger. It is then queued, and answered 202.
	OpenConfirm = 3 * time.Second
)

// OpenWait is how long a run's frames wait for someone to open it, which fixes the prompt
// pass's program and parameters. Nobody may: a buffer takes frames of any run.
func OpenWait(deadline time.Duration) time.Duration { return deadline / 3 }

// RepairFirst is how long the repair of exposed frames may keep a site from beginning tasks.
func RepairFirst(deadline time.Duration) time.Duration { return deadline / 3 }

// UnknownWait is how long a prompt task waits for an input of which nobody can say whether it still exists.
// It stays under half the deadline, so that the other half is left for the work.
func UnknownWait(deadline time.Duration) time.Duration { return deadline * 9 / 20 }

// ApartWait takes its place while the sites are cut apart, since the other may have the input. A tenth of the deadline is left for the work.
func ApartWait(deadline time.Duration) time.Duration { return 2 * UnknownWait(deadline) }

// Check says what goes wrong with a cluster file's durations, given those above, if anything does.
// How those above must stand to each other is in this package's test.
func Check(deadline, storeGrace time.Duration) (problems []string) {
	need := func(name string, has, least time.Duration, otherwise string) {
		if has < least {
			problems = append(problems, fmt.Sprintf("%s is %s, and with less than %s %s", name, has, least, otherwise))
		}
	}
	need("deadline", deadline, (LedgerSession+LeaseExpiry)*3/2, "a dead keeper and a dead worker make an unopened run's results late")
	need("store_grace", storeGrace, PeerSilence, "the copies of a store that only restarts are made anew")
	return problems
}

// The live feed.
const (
	// FeedLag is for how long a reader may have a backlog of slices before it skips to the newest.
	FeedLag = 5 * time.Second
	// FeedWait is how long a slice waits for its last frames, before it is given without them.
	FeedWait = 10 * time.Second
)
