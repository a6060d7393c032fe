// Package protocol lists what buffers, stores and keepers say to each other.
//
//	from           to             message
//	keeper         store          Take     fetch a copy from a node, verify it, make it durable
//	buffer         store          Order    the same, for many frames on one connection
//	store keeper   buffer store   Get      the bytes of a copy
//	keeper         store          Put      the bytes of packed results
//	store          keeper         Credit   how many bytes may I have on the link
//	keeper         buffer store   Watch    what has changed in your inventory
//	keeper         buffer store   Note     merge these records into yours
//	keeper         store          Beside   which stores of the other site are on your computer
//	keeper         store          Found    stamp your disks with a new cluster's incarnation
//	keeper         buffer store   ReadRun  your record of one run, which I am about to change
//	keeper         buffer store   Saved    the frames of one run that you have recorded as saved
//	keeper         buffer store   Stat     the copies of one key, and from a store a ticket to read them
//	keeper store   store          List     the copies of many keys
//	keeper         store          Digests  checksums of what List would say, for several selections
//	keeper         store          Reread   check these copies on your disks
//	store          store          Vouch    the primary copies of these keys that you have now read from the device
//	keeper         store          Decide   the ledger has named these outputs' winners
//	keeper         store          Drop     these copies may have become needless
//	keeper         store          Rebuild  work out this frame from its group's parity, which DropParity later frees
//	keeper         store          BackUp   keep this backup of the ledger
//	keeper         store          Backups  list your backups, whose parts BackupParts reads
//	keeper         store          Enlist   note that you have lost no backup beyond these marks
//	keeper         store          Shown    how far the ledger had come, by each keeper's last backup
//	keeper         store          Offer    what this bundle holds; give me a ticket to read it
//	keeper         store          ReadBack read this bundle from the archive, and check it
//	buffer         keeper         Recall   what is known of my streams
//	buffer         keeper         Lookup   the checksum of a frame that I have forgotten
//	any            store keeper   Hello    tell me when you restart, or find a frame corrupt
//
// Workers send none of these. They have Poll and Weigh for keepers, and GetInput and PutOutput for stores.
package protocol

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// The messages, and the roles that may send each.
var (
	Take    = method[TakeRequest, Taken]("take", cluster.Keeper)
	Credit  = method[link.Report, link.Grant]("credit", cluster.Store)
	Time    = method[Done, int64]("time", cluster.Keeper) // in microseconds since 1970
	Watch   = method[WatchRequest, inventory.Update]("watch", cluster.Keeper)
	Note    = method[inventory.Records, Done]("note", cluster.Keeper)
	Found   = method[inventory.Incarnation, Done]("found", cluster.Keeper)
	Beside  = method[Done, []string]("beside", cluster.Keeper)
	ReadRun = method[RunRequest, inventory.RunRecord]("read-run", cluster.Keeper)
	Saved   = method[SavedRequest, map[string]frame.Set]("saved", cluster.Keeper)
	Had     = method[SavedRequest, map[string]frame.Set]("had", cluster.Keeper)
	Survey  = method[uint64, []inventory.Extent]("survey", cluster.Keeper)
	Stat    = method[StatRequest, Stated]("stat", cluster.Keeper)
	List    = method[Selection, []frame.Copy]("list", cluster.Keeper, cluster.Store)
	Digests = method[Selections, []frame.Sum]("digests", cluster.Keeper)
	Decide  = method[[]frame.Copy, Done]("decide", cluster.Keeper)
	Drop    = method[DropRequest, Done]("drop", cluster.Keeper)
	Discard = method[Selection, Done]("discard", cluster.Keeper)
	BackUp  = method[BackupPart, Done]("back-up", cluster.Keeper)
	Backups = method[Done, BackupList]("backups", cluster.Keeper)
	Enlist  = method[Enlistment, Done]("enlist", cluster.Keeper)
	Shown   = method[Done, [][]byte]("shown", cluster.Keeper)
	Recall  = method[RecallRequest, Recalled]("recall", cluster.Buffer)
	Lookup  = method[frame.Key, []frame.Copy]("lookup", cluster.Buffer)
	Hello   = method[Heard, Life]("hello", cluster.Buffer, cluster.Store, cluster.Keeper)

	Offer    = method[BundleOffer, string]("offer", cluster.Keeper)
	ReadBack = method[bundle.ReadBack, Done]("read-back", cluster.Keeper)
)

func method[Req, Resp any](name string, callers ...cluster.Role) wire.Method[Req, Resp] {
	return wire.Method[Req, Resp]{Name: name, Callers: callers}
}

// Done is a message with nothing to say.
type Done struct{}

// A TakeRequest asks a store to have a copy. Asking twice does no harm.
type TakeRequest struct {
	_    struct{} `cbor:",toarray"`
	Key  frame.Key
	Sum  frame.Sum // zero for whichever bytes From serves
	Size int64     // an estimate will do
	From string    // the node that has the bytes
	Mark frame.Mark
	Rank link.Rank
	// Insist asks a store whose disk is slow to try all the same: no other would.
	Insist bool
	// Filling says that the asking buffer has a backlog. If its copy is late, the store stops other work for it.
	Filling bool
	// Scarce says that the copy comes from the asking buffer, which is sparing its uplink and has room left.
	Scarce bool
	// Incarnation is that of a buffer's frame; see storage.Host.IncarnationOf. Keepers need not say theirs, since they ask only stores that share it.
	Incarnation inventory.Incarnation
	// Closed is given for a frame of a deleted run, and for a content of a conflict. If the store has the same bytes with an earlier time, they take this one.
	Closed int64
}

// Check refuses a request for a copy that a store cannot have.
func (r TakeRequest) Check() error {
	if r.Mark != frame.Primary && r.Mark != frame.Extra && (r.Mark != frame.Pending || r.Key.Pass == "") {
		return errors.New("a store's copy is primary, extra or a pending output")
	}
	if r.Rank >= link.Ranks {
		return errors.New("no such rank")
	}
	return r.Key.Check()
}

// Taken says that the copy is durable. The word holds only while the store's Boot does.
type Taken struct {
	_    struct{} `cbor:",toarray"`
	Copy frame.Copy
	Boot uint64
	// Welcome says that copies of the request's rank need not wait for the link now, so small ones may be deposited.
	Welcome bool
}

// A WatchRequest asks for the changes after a version, and waits a while if
// there are none. Under another Boot, everything counts as changed.
type WatchRequest struct {
	_             struct{} `cbor:",toarray"`
	Boot, Version uint64
	// Permits goes only to the stores of the keeper's own site.
	Permits *permit.Key
	Terms   WatchTerms
}

// WatchTerms is the part of a WatchRequest that can gain keys.
type WatchTerms struct {
	// Incarnation and Certain are an inventory.Offer.
	Incarnation inventory.Incarnation `cbor:"1,keyasint,omitempty"`
	Certain     bool                  `cbor:"2,keyasint,omitempty"`

	Pace inventory.Pace `cbor:"9,keyasint,omitzero"`
}

// A RunRequest asks for one run's record, if the node is of the same incarnation.
type RunRequest struct {
	Run         uint64                `cbor:"1,keyasint"`
	Incarnation inventory.Incarnation `cbor:"2,keyasint,omitempty"`
}

// A SavedRequest asks which frames of a run's streams are on record as saved, or, for Had, which the machine has had.
// The answer is by stream.
type SavedRequest struct {
	RunRequest
	Streams []string `cbor:"3,keyasint,omitempty"`
}

// A RecallRequest asks for a page of the history of the caller's streams.
type RecallRequest struct {
	// Before is 0 for the first page, and otherwise what the last page said.
	Before      uint64                `cbor:"1,keyasint,omitempty"`
	Incarnation inventory.Incarnation `cbor:"2,keyasint,omitempty"`
	// HeardWithin, if set, asks for an answer only from a keeper that has heard every store within that time.
	HeardWithin time.Duration `cbor:"3,keyasint,omitempty"`
}

// Recalled answers a RecallRequest.
type Recalled struct {
	Records inventory.Records `cbor:"1,keyasint"`
	// Before is 0 on the last page. Otherwise the runs with lower numbers are still to come.
	Before uint64 `cbor:"2,keyasint,omitempty"`
}

// A StatRequest asks for the copies of a key.
type StatRequest struct {
	Key frame.Key
	// Reader is the identity that the ticket is for, and whose limit the bytes count against.
	Reader string
}

// Check refuses a malformed key.
func (r StatRequest) Check() error { return r.Key.Check() }

// Stated answers a StatRequest. The ticket lets its bearer read the key from this store for a short while.
type Stated struct {
	Copies []frame.Copy
	Ticket string
	// Seen says that a buffer has taken the frame. It keeps no Copy of one that it has relayed.
	Seen bool
	// NeverCame says that a buffer can prove that it has passed on no copy, but for those that a deletion saw.
	NeverCame bool
}

// A BundleOffer tells a store what it needs to send a bundle to the client that a keeper is about to redirect to it.
type BundleOffer struct {
	Name     string
	Contents bundle.Contents
	// Holders names the stores that have each frame, the nearest first.
	Holders map[uint32][]string
	Reader  string // as in a StatRequest
}

// MaxSelection bounds the frames in a Selection, and so the work and the answer of one message.
const MaxSelection = 4096

// A Selection names some frames of a series.
type Selection struct {
	Series frame.Series
	Frames frame.Set
}

// Check refuses a malformed or oversized selection.
func (s Selection) Check() error {
	if s.Frames.Len() > MaxSelection {
		return errors.New("too many frames in one selection")
	}
	return s.Series.Check()
}

// Selections are several, which together are no larger than one may be.
type Selections []Selection

// Check refuses malformed or oversized selections.
func (all Selections) Check() error {
	frames := 0
	for _, s := range all {
		if err := s.Check(); err != nil {
			return err
		}
		frames += max(s.Frames.Len(), 1)
	}
	if frames > MaxSelection {
		return errors.New("too many frames in the selections")
	}
	return nil
}

// Batch cuts frames of several series into as few messages as their size allows.
func Batch(frames map[frame.Series]frame.Set) (batches []Selections) {
	room := 0
	for _, name := range slices.SortedFunc(maps.Keys(frames), frame.Series.Compare) {
		for left := frames[name]; !left.Empty(); {
			if room == 0 {
				batches, room = append(batches, nil), MaxSelection
			}
			page, last := left.Lowest(room), &batches[len(batches)-1]
			*last = append(*last, Selection{Series: name, Frames: page})
			left, room = left.Minus(page), room-page.Len()
		}
	}
	return batches
}

// A DropRequest suggests that a store drop copies. The store asks the two
// witnesses itself, and drops only what both have as Primary.
type DropRequest struct {
	Selection
	// Here is a store of the same site, and There one of the other. That is empty if the other has evicted the frames.
	Here, There string
}
