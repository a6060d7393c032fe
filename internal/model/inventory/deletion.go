package inventory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/optional"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Deletion is the part of a run's record that says whether it is deleted.
//
// A deletion names the frames that it saw, and touches no others. Those are late frames:
// sent afterwards under the run's number, or on a machine that was out of reach.
type Deletion struct {
	// Step counts the changes.
	Step uint32 `cbor:"1,keyasint,omitempty"`
	// At is when the run was last deleted, in Unix milliseconds.
	At int64 `cbor:"2,keyasint,omitempty"`
	// InGrace says that this can still be undone, and Hidden is the frames that it names.
	InGrace bool     `cbor:"3,keyasint,omitempty"`
	Hidden  []Extent `cbor:"4,keyasint,omitempty"`
	// Purged says that a grace has ended. The run's outputs and the Removed frames are then gone for good.
	Purged  bool     `cbor:"5,keyasint,omitempty"`
	Removed []Extent `cbor:"6,keyasint,omitempty"`
	// Archive says how the last deletion got past the archive's check, and who asked. It is empty if no archive was named.
	Archive string `cbor:"7,keyasint,omitempty"`
	// Met is the demand that the archive was found to meet, such as to have the run on tape at some address, or else Waived.
	Met string `cbor:"8,keyasint,omitempty"`
	// Grace is for how long the last deletion was promised to stay undoable. It is 0 if an earlier release made that.
	Grace time.Duration `cbor:"9,keyasint,omitempty"`
	// Conflicts has, by stream, the frames that had two contents. Other runs' results may rest on them.
	Conflicts map[string]frame.Set `cbor:"20,keyasint,omitempty"`
	// HiddenBy is the warrant for the present grace, and RemovedBy that of the last purge.
	HiddenBy  Warrant `cbor:"30,keyasint,omitzero"`
	RemovedBy Warrant `cbor:"31,keyasint,omitzero"`
	// Withdrawn has the IDs of the warrants whose graces were undone or replaced, in order.
	Withdrawn []uint64 `cbor:"32,keyasint,omitempty"`
}

// Waived is the Met of a deletion that was told to skip the archive's check. It stands for any demand.
const Waived = "waived"

// RemovedWithProof counts the Removed frames, if an archive was found to have them.
func (d Deletion) RemovedWithProof() (frames int) {
	if d.Met == "" || d.Met == Waived {
		return 0
	}
	counted := map[string]frame.Set{} // a frame's twins have extents of their own
	for _, e := range d.Removed {
		frames += e.Frames.Minus(counted[e.Stream]).Len()
		counted[e.Stream] = counted[e.Stream].Union(e.Frames)
	}
	return frames
}

// An Extent names the frames of a stream that machines had when they were asked. A name can be used
// again, and a checksum for each frame would not fit the ledger, so it also says in which life of their buffer they entered, and when.
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Stream string
	Frames frame.Set
	// Doubled is the frames that had different bytes under one name.
	Doubled frame.Set
	// First and Last are the least and the greatest Closed of the copies.
	First, Last int64
	// Intakes divides the frames by their origins, in order. It is nil in a deletion from before copies had any.
	Intakes []Intake
}

// An Intake is the frames of which a copy with one frame.Origin.Intake was seen.
type Intake struct {
	_      struct{} `cbor:",toarray"`
	Origin frame.Origin
	Frames frame.Set
}

type plainExtent Extent

// MarshalCBOR leaves out Intakes that are nil.
func (e Extent) MarshalCBOR() ([]byte, error) {
	return optional.Marshal(plainExtent(e), e.Intakes == nil)
}

// UnmarshalCBOR reads an extent with Intakes or without.
func (e *Extent) UnmarshalCBOR(data []byte) error {
	*e = Extent{}
	return optional.Unmarshal(data, (*plainExtent)(e), 6)
}

// ExtentOf names exactly some copies of one stream, which are in the order of their frames.
func ExtentOf(stream string, copies []frame.Copy) Extent {
	e, intakes := Extent{Stream: stream}, map[frame.Origin]frame.Set{}
	for i, c := range copies {
		if i == 0 {
			e.First, e.Last = c.Closed, c.Closed
		} else if before := copies[i-1]; before.Key == c.Key && before.Sum != c.Sum {
			e.Doubled = extend(e.Doubled, c.Key.N)
		}
		e.Frames, e.First, e.Last = extend(e.Frames, c.Key.N), min(e.First, c.Closed), max(e.Last, c.Closed)
		intakes[c.Origin.Intake()] = extend(intakes[c.Origin.Intake()], c.Key.N)
	}
	e.Intakes = sortedIntakes(intakes)
	return e
}

// extend adds a frame to a set that has no later one, and that nobody else has.
func extend(s frame.Set, n uint32) frame.Set {
	if s.End() > n {
		return s
	}
	return frame.Extend(s, frame.Range{From: n, To: n + 1})
}

func sortedIntakes(byOrigin map[frame.Origin]frame.Set) (intakes []Intake) {
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		intakes = append(intakes, Intake{Origin: origin, Frames: byOrigin[origin]})
	}
	return intakes
}

// Join is the extent of both, which are of the same stream.
func (e Extent) Join(o Extent) Extent {
	if e.Frames.Empty() {
		return o
	}
	e.Frames, e.Doubled = e.Frames.Union(o.Frames), e.Doubled.Union(o.Doubled)
	e.First, e.Last = min(e.First, o.First), max(e.Last, o.Last)
	intakes := map[frame.Origin]frame.Set{}
	for _, in := range slices.Concat(e.Intakes, o.Intakes) {
		intakes[in.Origin] = intakes[in.Origin].Union(in.Frames)
	}
	e.Intakes = sortedIntakes(intakes)
	return e
}

// Vague reports whether the extent names frames from before there were origins. It would then name any other bytes under their names too.
func (e Extent) Vague() bool { return len(e.Intakes) > 0 && e.Intakes[0].Origin == 0 }

// spans reports whether the extent has a frame's name, and the time at which it closed.
func (e Extent) spans(key frame.Key, closed int64) bool {
	return e.Stream == key.Stream && e.Frames.Has(key.N) && e.First <= closed && closed <= e.Last
}

func named(extents []Extent, c frame.Copy) bool {
	seen := func(in Intake) bool { return in.Origin == c.Origin.Intake() && in.Frames.Has(c.Key.N) }
	return slices.ContainsFunc(extents, func(e Extent) bool {
		return e.spans(c.Key, c.Closed) && (e.Intakes == nil || slices.ContainsFunc(e.Intakes, seen))
	})
}

// Delete begins a grace for the frames that were seen.
func (d *Deletion) Delete(at int64, seen []Extent) {
	d.Undelete()
	d.At, d.InGrace, d.Hidden = at, true, seen
}

// Undelete withdraws a deletion that is in its grace.
func (d *Deletion) Undelete() {
	if d.InGrace {
		d.Withdrawn = Union(d.Withdrawn, []uint64{d.HiddenBy.ID()})
	}
	d.InGrace, d.Hidden, d.HiddenBy = false, nil, Warrant{}
}

// Purge makes final a deletion that is in its grace.
func (d *Deletion) Purge() {
	if d.InGrace {
		d.Purged, d.Removed, d.RemovedBy = true, slices.Concat(d.Removed, d.Hidden), d.HiddenBy
		d.InGrace, d.Hidden, d.HiddenBy = false, nil, Warrant{}
	}
}

// Removes reports whether a copy is to be removed from its disk. Packs of results outlive their run.
func (d Deletion) Removes(c frame.Copy) bool {
	return d.Purged && c.Key.Stream != frame.PackStream && (c.Key.Pass != "" || named(d.Removed, c)) ||
		d.outdates(d.Removed, c)
}

// Names reports whether a frame's copy is deleted, for good or not.
func (d Deletion) Names(c frame.Copy) bool {
	return named(d.Hidden, c) || named(d.Removed, c) || d.outdates(d.Hidden, c) || d.outdates(d.Removed, c)
}

// outdates reports whether a copy is a buffer's mere memory of a deleted frame. If another buffer took the same bytes,
// the stores have that one's origin, and the deletion may have seen no other. No bytes go with such a copy.
func (d Deletion) outdates(extents []Extent, c frame.Copy) bool {
	return c.Mark == frame.Released && c.Closed <= d.At && slices.ContainsFunc(extents, func(e Extent) bool {
		return e.Stream == c.Key.Stream && e.Frames.Has(c.Key.N)
	})
}

// ClosedApart is the time at which a new frame closes, or the first after it at which the deletion does not name the frame.
// Its origin is not enough: a disk that has the same bytes from before keeps them with the origin that they had.
func (d Deletion) ClosedApart(key frame.Key, closed int64) int64 {
	extents := slices.Concat(d.Removed, d.Hidden)
	for _, e := range extents {
		if e.Stream == key.Stream && slices.ContainsFunc(extents, func(o Extent) bool { return o.spans(key, closed) }) {
			closed = max(closed, e.Last+1)
		}
	}
	return closed
}

// Late is those of a machine's frames that the deletion does not name. Removed ones must have been removed.
func (d Deletion) Late(stream string, h frame.Holding) frame.Set {
	if i := slices.IndexFunc(d.Hidden, func(e Extent) bool { return e.Stream == stream }); i >= 0 {
		return h.Good().Minus(d.Hidden[i].Frames).Union(h.Doubled.Minus(d.Hidden[i].Doubled))
	}
	return h.Good()
}

// compare orders two states as the ledger made them. Only Step would be needed, but
// that a ledger which was lost and restored may count its last steps again.
func (d Deletion) compare(o Deletion) int {
	return cmp.Or(CompareBools(d.Purged, o.Purged), cmp.Compare(d.Step, o.Step), CompareBools(o.InGrace, d.InGrace), cmp.Compare(d.At, o.At))
}
