package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A RunRecord is all that has been decided about one run. Only the ledger changes it. Buffers, stores and keepers have
// copies, and a later copy replaces an earlier one whole. Times are Unix milliseconds, and 0 until it happens.
type RunRecord struct {
	Version RunVersion `cbor:"50,keyasint,omitzero"`

	// Sequence orders runs by when they began. Their numbers cannot, since those are typed.
	Sequence uint64 `cbor:"10,keyasint,omitempty"`
	// Patterns name the run's streams, as in a shell. A run that an earlier release began has none.
	Patterns []string `cbor:"51,keyasint,omitempty"`
	// Streams are those that the Patterns matched when the run was opened, or else when it began, in order.
	// Any other stream joins the run with its first frame, or with its Bounds.
	Streams []string `cbor:"6,keyasint,omitempty"`
	// Bounds has, by stream, what has been stated of its extent. Any other stream owes all the run's frames.
	Bounds map[string]Bounds `cbor:"90,keyasint,omitempty"`
	// JoinersOweAll is false only in a run that an earlier release began, where a stream that joined owed less.
	JoinersOweAll bool `cbor:"91,keyasint,omitempty"`
	// Layouts is set in a run that is older than the cluster's first map. Any buffer may have taken its streams.
	Layouts []uint64 `cbor:"13,keyasint,omitempty"`

	Opened     int64             `cbor:"1,keyasint,omitempty"`
	Period     time.Duration     `cbor:"2,keyasint,omitempty"`
	Parameters map[string]string `cbor:"3,keyasint,omitempty"`
	// Program and Parameters are the prompt pass's. An empty Program is the default.
	Program string `cbor:"20,keyasint,omitempty"`
	// Keys is the prompt pass's other keys, if it has any, as the JSON of a client.PassSpec. Only keepers read it.
	Keys string `cbor:"22,keyasint,omitempty"`
	// Unconfirmed says that the opening was queued, so the ledger may have it after runs that were opened later.
	Unconfirmed bool `cbor:"36,keyasint,omitempty"`
	// OpenedAnew says that the run had ended when the ledger heard of an opening on empty disks. In a new cluster that
	// is the same run, opened at a site that was cut off. After a restore it is another run of the same number.
	OpenedAnew bool `cbor:"59,keyasint,omitempty"`
	// Stall is why the run's passes must not go on unasked.
	Stall Stall `cbor:"52,keyasint,omitempty"`

	// Frames is the length of every stream that has no end of its own, if the run has Ended.
	Ended  bool   `cbor:"4,keyasint,omitempty"`
	Frames uint32 `cbor:"5,keyasint,omitempty"`
	// Corrections counts the ends that were withdrawn, and the changes of Bounds after an end.
	Corrections uint32 `cbor:"11,keyasint,omitempty"`
	// EndVersion grows with every end and reopening, even one that changes nothing else.
	EndVersion uint64 `cbor:"53,keyasint,omitempty"`
	// Lengths has each length that the run was ever given, with the EndVersion that it was last given at.
	Lengths map[uint32]uint64 `cbor:"54,keyasint,omitempty"`
	// Dequeued has each length that was queued, with a number above the After of all such requests that were decided.
	Dequeued map[uint32]uint64 `cbor:"58,keyasint,omitempty"`
	// Overruled are the lengths that lost to a command which was given without knowing of them.
	Overruled []uint32 `cbor:"55,keyasint,omitempty"`
	// EndTag tells the present end from all earlier ones; see NeverReceivedByEnd.
	EndTag string `cbor:"56,keyasint,omitempty"`

	// Settled lets buffers forget names and checksums.
	Settled bool `cbor:"7,keyasint,omitempty"`
	// Unheard are the stores that were silent when the run settled, in order.
	// Their copies may never have been compared with the others.
	Unheard []string `cbor:"31,keyasint,omitempty"`
	// Forked says that the ledger was restored with a loss while the run existed.
	// An output or a pack may then have a namesake from before.
	Forked bool `cbor:"42,keyasint,omitempty"`
	// LastLoss is the last Ledger that was restored with a loss, up to the one that wrote the record, or 0.
	LastLoss int `cbor:"72,keyasint,omitempty"`
	// Restored is above the number of every frame that had a result at that restore. It is frame.MaxN if the run had
	// ended by then.
	Restored uint32 `cbor:"70,keyasint,omitempty"`
	// Joined has the After of each Join that was taken, in order.
	Joined []uint64 `cbor:"71,keyasint,omitempty"`

	Deletion  Deletion  `cbor:"15,keyasint,omitzero"`
	Retention Retention `cbor:"80,keyasint,omitzero"`
	Tags      Tags      `cbor:"81,keyasint,omitzero"`

	// Queued travels with the copies, and is never in the ledger. It is the requests that the record does not answer.
	Queued []RunRequest `cbor:"57,keyasint,omitempty"`
}

// A RunVersion orders the copies of a run's record. It is zero in one that no ledger has written.
type RunVersion struct {
	// Ledger is 1 for a cluster's first ledger, and grows with each restore.
	Ledger int `cbor:"1,keyasint"`
	// Revision grows with each change.
	Revision int64 `cbor:"2,keyasint"`
}

// A Stall is a reason to doubt a run's results.
type Stall uint8

// The reasons for a Stall, from the least grave.
const (
	NoStall Stall = iota
	// OpenedTwice says that a queued opening lost to one with another prompt pass, or that the opening took its
	// defaults from an old map.
	OpenedTwice
	// NumberUsedAgain says that another run seems to have been taken under this one's number.
	NumberUsedAgain
)

// EveryStream is the pattern of a run that names no streams.
const EveryStream = "*"

// Merge is the later of two copies, with the requests that it does not answer.
//
// A restored ledger may have lost a command that the earlier copy has, and a new ledger may never have heard of one
// that an earlier release took. So the earlier copy's commands count as requests. Nearly always they are answered.
func (r RunRecord) Merge(o RunRecord) RunRecord {
	order := r.compare(o)
	if order < 0 {
		r, o = o, r
	}
	if order != 0 {
		r = r.Queue(o.commands()...)
	}
	if o.FromLedger() && o.Version.Ledger < r.LastLoss { // that restore may not have heard of the run
		r = r.Queue(RunRequest{Kind: Fork})
	}
	if o.Version.Ledger < r.Version.Ledger && len(o.Bounds) > 0 {
		r = r.Queue(RunRequest{Kind: Bound, Bounds: o.Bounds})
	}
	return r.Queue(o.Queued...)
}

// Equal reports whether two copies say the same.
func (r RunRecord) Equal(o RunRecord) bool {
	return r.compare(o) == 0 && slices.CompareFunc(r.Queued, o.Queued, RunRequest.compare) == 0
}

// compare puts the earlier copy first. A purge cannot be undone, so it outranks even a restored ledger that lacks it.
// A restore may withdraw a deletion without changing the version.
func (r RunRecord) compare(o RunRecord) int {
	order := cmp.Or(CompareBools(r.Purged(), o.Purged()),
		cmp.Compare(r.Version.Ledger, o.Version.Ledger), cmp.Compare(r.Version.Revision, o.Version.Revision))
	if order == 0 && !r.FromLedger() {
		order = compareUnversioned(r, o)
	}
	return cmp.Or(order, r.Deletion.compare(o.Deletion))
}

// FromLedger reports whether a ledger wrote the record.
func (r RunRecord) FromLedger() bool { return r.Version != RunVersion{} }

// TakeUp is what the ledger's record becomes once it knows of a copy, and has decided that copy's requests.
// The copy is the later if the ledger was restored, or has no record yet.
func (r RunRecord) TakeUp(known RunRecord) RunRecord {
	if r.FromLedger() {
		known = r.Merge(known)
	}
	if r.Deletion.compare(known.Deletion) >= 0 {
		known.Deletion = r.Deletion
	} else {
		known.Deletion.Undelete() // what else the ledger has lost may have withdrawn that grace
	}
	known = known.Expected()
	known.Queued = nil
	return known
}

// LongestEnd is the greatest length with which the run was ever ended, or 0.
func (r RunRecord) LongestEnd() (longest uint32) {
	for frames := range r.Lengths {
		longest = max(longest, frames)
	}
	return longest
}

// Names reports whether one of the run's Patterns matches a stream.
func (r RunRecord) Names(stream string) bool {
	return slices.ContainsFunc(r.Patterns, func(pattern string) bool {
		return frame.Matches(pattern, stream)
	})
}

// Joins reports whether a stream is in the run only once it has offered a frame.
func (r RunRecord) Joins(stream string) bool {
	_, listed := slices.BinarySearch(r.Streams, stream)
	_, bounded := r.Bounds[stream]
	return !listed && !bounded && len(r.Patterns) > 0
}

// WithEnd is the record of the run ended with the given length, in place of any earlier end.
func (r RunRecord) WithEnd(frames uint32) RunRecord {
	r = r.given(frames)
	if r.Overruled = nil; r.Ended && r.Frames == frames {
		return r
	}
	r = r.withdrawn()
	r.Ended, r.Frames, r.EndTag = true, frames, fmt.Sprint("v", r.EndVersion)
	return r
}

// WithoutEnd is the record of the run reopened.
func (r RunRecord) WithoutEnd() RunRecord {
	r.EndVersion, r.Overruled = r.EndVersion+1, nil
	return r.withdrawn()
}

// given notes that the run has been given a length, whether or not that stands.
func (r RunRecord) given(frames uint32) RunRecord {
	r.EndVersion++
	r.Lengths = raised(r.Lengths, frames, r.EndVersion)
	return r
}

// raised is a copy of some versions by length, in which one length has at least the given version.
func raised(versions map[uint32]uint64, frames uint32, version uint64) map[uint32]uint64 {
	next := map[uint32]uint64{}
	maps.Copy(next, versions)
	next[frames] = max(next[frames], version)
	return next
}

// MayBeLonger reports whether an end was overruled that is longer than the one which stands.
func (r RunRecord) MayBeLonger() bool {
	return r.Ended && len(r.Overruled) > 0 && slices.Max(r.Overruled) > r.Frames
}

func (r RunRecord) withdrawn() RunRecord {
	if r.Ended {
		r.Corrections++
	}
	r.Ended, r.Frames, r.Settled, r.EndTag = false, 0, false, ""
	return r
}

// NeverReceivedByEnd is the reason of the loss records for frames that nothing but the run's present end says
// should exist. It is shown as NeverReceived. Each end has its own, so a correction withdraws those records for good,
// although records only grow.
func (r RunRecord) NeverReceivedByEnd() Reason { return NeverReceived + "_" + Reason(r.EndTag) }

// Deleted reports whether the run is hidden from clients. Its copies may still be there.
func (r RunRecord) Deleted() bool { return r.Deletion.InGrace || r.Purged() }

// Purged reports whether the run is deleted for good. Only late frames are left of it, and its series have no records.
func (r RunRecord) Purged() bool { return r.Deletion.Purged }

// Union joins two sorted lists. It leaves both unchanged.
func Union[T cmp.Ordered](a, b []T) []T {
	if len(b) == 0 || slices.Equal(a, b) {
		return a
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// CompareBools puts false before true.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
