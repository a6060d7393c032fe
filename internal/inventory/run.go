package inventory

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A RunRecord is the history of one run. Every buffer and store keeps it, and either site
// may change it while they are apart, so each part says how two versions of it are merged.
// Times are Unix milliseconds, and 0 until it happens. They are for people, and decide nothing
// but which of two openings stands.
type RunRecord struct {
	// IDs tell the run from any other that has had its number. A keeper draws one when it
	// opens the run or first sees it. Sites that are apart each draw their own, and the run has both.
	IDs []uint64 `cbor:"9,keyasint,omitempty"`
	// Sequence orders runs by when they began. Their numbers cannot, since those are typed.
	Sequence uint64 `cbor:"10,keyasint,omitempty"`
	// Streams are those that the cluster had when the run began, in order.
	Streams []string `cbor:"6,keyasint,omitempty"`
	// Layouts are digests of which buffer took which stream when the run began: one for each ID, unless they agree.
	Layouts []uint64 `cbor:"13,keyasint,omitempty"`

	// The opening. Of two, the earlier stands.
	Opened     int64             `cbor:"1,keyasint,omitempty"`
	Period     time.Duration     `cbor:"2,keyasint,omitempty"`
	Parameters map[string]string `cbor:"3,keyasint,omitempty"`
	// Program and Parameters are the prompt pass's. An empty Program is the default.
	Program string `cbor:"20,keyasint,omitempty"`
	// Disputed says that the run was opened twice, with different programs or parameters.
	Disputed bool `cbor:"21,keyasint,omitempty"`

	// The end. Frames is the length of every stream, and Settled lets buffers forget names and
	// checksums. Of two ends, that with more Corrections stands, and then the longer, which hides no gap.
	Corrections uint32 `cbor:"11,keyasint,omitempty"`
	Ended       bool   `cbor:"4,keyasint,omitempty"`
	Frames      uint32 `cbor:"5,keyasint,omitempty"`
	Settled     bool   `cbor:"7,keyasint,omitempty"`

	// Deletion is the latest request to delete the run, or to keep it after all.
	Deletion Deletion `cbor:"8,keyasint,omitzero"`
	// PurgedIDs are the IDs that a deletion named when its grace was over.
	PurgedIDs []uint64 `cbor:"12,keyasint,omitempty"`
}

// Merge is all that either record says. The order of merges does not matter.
func (r RunRecord) Merge(o RunRecord) RunRecord {
	r.IDs = union(r.IDs, o.IDs)
	r.Streams = union(r.Streams, o.Streams)
	r.Layouts = union(r.Layouts, o.Layouts)
	r.PurgedIDs = union(r.PurgedIDs, o.PurgedIDs)
	r.Sequence = max(r.Sequence, o.Sequence)
	differ := r.Program != o.Program || !maps.Equal(r.Parameters, o.Parameters)
	r.Disputed = r.Disputed || o.Disputed || r.Opened != 0 && o.Opened != 0 && differ
	if o.Opened != 0 && (r.Opened == 0 || compareOpenings(o, r) < 0) {
		r.Opened, r.Period, r.Program, r.Parameters = o.Opened, o.Period, o.Program, o.Parameters
	}
	if compareEnds(o, r) > 0 {
		r.Corrections, r.Ended, r.Frames, r.Settled = o.Corrections, o.Ended, o.Frames, o.Settled
	}
	if o.Deletion.compare(r.Deletion) > 0 {
		r.Deletion = o.Deletion
	}
	return r
}

// Equal reports whether two records say the same.
func (r RunRecord) Equal(o RunRecord) bool {
	return slices.Equal(r.IDs, o.IDs) && slices.Equal(r.Streams, o.Streams) && slices.Equal(r.PurgedIDs, o.PurgedIDs) &&
		slices.Equal(r.Layouts, o.Layouts) && r.Sequence == o.Sequence && r.Disputed == o.Disputed &&
		compareOpenings(r, o) == 0 && compareEnds(r, o) == 0 && r.Deletion.compare(o.Deletion) == 0
}

func compareOpenings(a, b RunRecord) int {
	flat := func(m map[string]string) (pairs []string) {
		for _, name := range slices.Sorted(maps.Keys(m)) {
			pairs = append(pairs, name, m[name])
		}
		return pairs
	}
	return cmp.Or(cmp.Compare(a.Opened, b.Opened), cmp.Compare(a.Period, b.Period), cmp.Compare(a.Program, b.Program),
		slices.Compare(flat(a.Parameters), flat(b.Parameters)))
}

func compareEnds(a, b RunRecord) int {
	return cmp.Or(cmp.Compare(a.Corrections, b.Corrections), CompareBools(a.Ended, b.Ended), cmp.Compare(a.Frames, b.Frames), CompareBools(a.Settled, b.Settled))
}

// WithEnd is the record of the run ended with the given length, in place of any earlier end.
func (r RunRecord) WithEnd(frames uint32) RunRecord {
	if r.Ended && r.Frames == frames {
		return r
	}
	r = r.WithoutEnd()
	r.Ended, r.Frames = true, frames
	return r
}

// WithoutEnd is the record with its end withdrawn.
func (r RunRecord) WithoutEnd() RunRecord {
	if r.Ended {
		r.Corrections++
		r.Ended, r.Frames, r.Settled = false, 0, false
	}
	return r
}

// A Deletion hides a run at once, and has its copies purged after a grace in which it can be undone.
type Deletion struct {
	// Revision rises with each deletion and each undoing. At equal revisions the run is kept.
	Revision uint32 `cbor:"1,keyasint,omitempty"`
	// At is when the run was deleted, and 0 if that was undone.
	At int64 `cbor:"2,keyasint,omitempty"`
	// IDs are all that the run was known by.
	IDs []uint64 `cbor:"3,keyasint,omitempty"`
	// The grace is counted in Steps. A keeper adds one when it has seen the count stand for a
	// step's time on its monotonic clock, so no wall clock can hurry it, and a restart only delays it.
	Grace time.Duration `cbor:"4,keyasint,omitempty"`
	Steps uint32        `cbor:"5,keyasint,omitempty"`
}

// graceSteps is how many steps make up a deletion's grace. Each is a write to every buffer and
// store, and a keeper that restarts counts one again. The purge comes one step after the
// last, so that an undoing that was accepted in time has long reached every keeper.
const graceSteps = 16

func (d Deletion) compare(o Deletion) int {
	return cmp.Or(cmp.Compare(d.Revision, o.Revision), CompareBools(d.At == 0, o.At == 0), cmp.Compare(d.At, o.At),
		slices.Compare(d.IDs, o.IDs), cmp.Compare(d.Grace, o.Grace), cmp.Compare(d.Steps, o.Steps))
}

// Step is how long one step of the grace takes.
func (d Deletion) Step() time.Duration { return d.Grace / graceSteps }

// GraceLeft is for about how long the deletion can still be undone.
func (d Deletion) GraceLeft() time.Duration {
	return d.Step() * time.Duration(graceSteps-min(d.Steps, graceSteps))
}

// WithDeletion is the record of the run deleted, with the given grace from now on.
func (r RunRecord) WithDeletion(at time.Time, grace time.Duration) RunRecord {
	r.Deletion = Deletion{Revision: r.Deletion.Revision + 1, At: at.UnixMilli(), IDs: r.IDs, Grace: grace}
	return r
}

// WithoutDeletion is the record with its deletion undone.
func (r RunRecord) WithoutDeletion() RunRecord {
	r.Deletion = Deletion{Revision: r.Deletion.Revision + 1}
	return r
}

// WithPurge is the record with its deletion made final.
func (r RunRecord) WithPurge() RunRecord {
	r.PurgedIDs = union(r.PurgedIDs, r.Deletion.IDs)
	return r
}

// Deleted reports whether the run is hidden from clients. Its copies may still be there.
func (r RunRecord) Deleted() bool {
	return r.Purged() || r.Deletion.At != 0 && r.namedBy(r.Deletion.IDs)
}

// Purged reports whether the run's copies and results are to be removed for good.
func (r RunRecord) Purged() bool { return r.namedBy(r.PurgedIDs) }

// namedBy reports whether a list has all of the run's IDs. A deletion that lacks one was
// meant for another run of this number, or was made without knowing all of this one, and does nothing.
func (r RunRecord) namedBy(ids []uint64) bool {
	return len(ids) > 0 && !slices.ContainsFunc(r.IDs, func(id uint64) bool { return !slices.Contains(ids, id) })
}

// union joins two sorted lists. It leaves both unchanged.
func union[T cmp.Ordered](a, b []T) []T {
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
