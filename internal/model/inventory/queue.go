package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A RunRequest is a command that waits for the ledger, on the disks of buffers and stores. It never changes, and is
// dropped wherever it meets a record that answers it, so the ledger takes it once.
type RunRequest struct {
	Kind RequestKind `cbor:"1,keyasint"`

	// These are as in a RunRecord. An end has only the first three, for a run that has not begun.
	Sequence   uint64            `cbor:"2,keyasint,omitempty"`
	Patterns   []string          `cbor:"3,keyasint,omitempty"`
	Streams    []string          `cbor:"4,keyasint,omitempty"`
	Opened     int64             `cbor:"5,keyasint,omitempty"`
	Period     time.Duration     `cbor:"6,keyasint,omitempty"`
	Program    string            `cbor:"7,keyasint,omitempty"`
	Parameters map[string]string `cbor:"8,keyasint,omitempty"`
	Keys       string            `cbor:"9,keyasint,omitempty"`

	// Given is the JSON of the keys that an opening's client gave for the prompt pass, and Defaults a digest of what
	// its keeper's map made of them. Both are empty if the opening takes nothing from a map.
	Given    string `cbor:"15,keyasint,omitempty"`
	Defaults string `cbor:"14,keyasint,omitempty"`
	// Unfounded says that an opening's keeper had heard only empty disks, and could not know if the number was taken.
	// Only earlier releases made such openings, and disks may still have them.
	Unfounded bool `cbor:"13,keyasint,omitempty"`

	// Frames is an end's length, and After the run's EndVersion as far as its keeper knew.
	Frames uint32 `cbor:"10,keyasint,omitempty"`
	After  uint64 `cbor:"11,keyasint,omitempty"`
	// Copied says that the end was never queued, but stood in an earlier copy of the record.
	Copied bool `cbor:"12,keyasint,omitempty"`

	Bounds map[string]Bounds `cbor:"20,keyasint,omitempty"`
}

// A RequestKind is what a RunRequest asks for.
type RequestKind uint8

// The kinds of request, in the order in which the ledger takes them.
const (
	Open RequestKind = iota
	End
	// Fork marks the run as Forked.
	Fork
	// Join says that machines on empty disks took frames of the run, from the number Frames on, before a restore
	// joined them to the cluster. Its After tells it from other joins. Only earlier releases made these.
	Join
	// Bound states again the Bounds of a copy from before a restore of the ledger.
	Bound
)

// OpeningRequest asks for the record's opening.
func (r RunRecord) OpeningRequest() RunRequest {
	return RunRequest{
		Kind: Open, Sequence: r.Sequence, Patterns: r.Patterns, Streams: r.Streams,
		Opened: r.Opened, Period: r.Period, Program: r.Program, Parameters: r.Parameters, Keys: r.Keys,
	}
}

// EndRequest asks for an end that follows all the commands in the record.
func (r RunRecord) EndRequest(frames uint32) RunRequest {
	return RunRequest{
		Kind: End, Sequence: r.Sequence, Patterns: r.Patterns, Streams: r.Streams, Frames: frames, After: r.EndVersion,
	}
}

// commands are the requests for what stands in the record.
func (r RunRecord) commands() (requests []RunRequest) {
	if r.Opened != 0 {
		requests = append(requests, r.OpeningRequest())
	}
	if r.Ended {
		end := r.EndRequest(r.Frames)
		end.After, end.Copied = max(r.Lengths[r.Frames], 1)-1, true
		requests = append(requests, end)
	}
	if r.Forked {
		requests = append(requests, RunRequest{Kind: Fork})
	}
	return requests
}

// Queue is the copy with more requests, but for those that it answers.
func (r RunRecord) Queue(requests ...RunRequest) RunRecord {
	r.Queued = slices.DeleteFunc(slices.Concat(r.Queued, requests), r.answers)
	slices.SortFunc(r.Queued, RunRequest.compare)
	r.Queued = slices.CompactFunc(r.Queued, func(a, b RunRequest) bool { return a.compare(b) == 0 })
	return r
}

// Awaits reports whether a request of some kind is queued.
func (r RunRecord) Awaits(kind RequestKind) bool {
	return slices.ContainsFunc(r.Queued, func(q RunRequest) bool { return q.Kind == kind })
}

// Expected is what the ledger will make of the queued requests, if it has had no other command.
// It is for answers, and must not be passed on as a copy.
func (r RunRecord) Expected() RunRecord {
	usedOnce := r.Stall != NumberUsedAgain
	for _, q := range r.Queued {
		switch {
		case r.answers(q):
		case q.Kind == Open:
			r = r.takeOpening(q)
		case q.Kind == End:
			r = r.takeEnd(q)
		case q.Kind == Join:
			r = r.takeJoin(q)
		case q.Kind == Bound:
			r = r.takeBounds(q.Bounds)
		default:
			r.Forked = true
		}
	}
	if r.Forked && r.OpenedAnew {
		r.Stall = NumberUsedAgain
	}
	if usedOnce && r.Stall == NumberUsedAgain && r.Ended && !r.Awaits(End) { // that end is the older run's
		r = r.WithoutEnd()
	}
	return r
}

// answers reports whether the ledger has taken a request, or has recorded that it lost.
func (r RunRecord) answers(q RunRequest) bool {
	switch {
	case r.Purged():
		return true
	case q.Kind == Open:
		hasStreams := len(Union(r.Streams, q.Streams)) == len(r.Streams)
		return r.Opened != 0 && hasStreams && !r.openedAnewBy(q) && (r.Stall != NoStall || r.hasPromptOf(q))
	case q.Kind == Join:
		return slices.Contains(r.Joined, q.After)
	case q.Kind == Bound:
		return r.statesAll(q.Bounds)
	case q.Copied:
		return r.Lengths[q.Frames] > q.After
	case q.Kind == End:
		return r.Dequeued[q.Frames] > q.After
	}
	return r.Forked
}

// openedAnewBy reports whether an opening has yet to mark the run as OpenedAnew.
func (r RunRecord) openedAnewBy(q RunRequest) bool {
	return q.Unfounded && r.Ended && r.Opened != q.Opened && !r.OpenedAnew
}

func (r RunRecord) hasPromptOf(q RunRequest) bool {
	return r.Program == q.Program && r.Keys == q.Keys && maps.Equal(r.Parameters, q.Parameters)
}

// WithOpening is the record of the run opened as a request asks.
func (r RunRecord) WithOpening(q RunRequest) RunRecord {
	r.Sequence, r.Patterns, r.Streams, r.JoinersOweAll = q.Sequence, q.Patterns, q.Streams, true
	r.Opened, r.Period, r.Program, r.Parameters, r.Keys = q.Opened, q.Period, q.Program, q.Parameters, q.Keys
	return r
}

// takeOpening decides a queued opening. One that loses still adds its streams, so that no gap in them is hidden.
func (r RunRecord) takeOpening(q RunRequest) RunRecord {
	r.OpenedAnew = r.OpenedAnew || r.openedAnewBy(q)
	if r.Opened == 0 {
		r.Unconfirmed, r.Settled = true, false
		return r.WithOpening(q)
	}
	if all := Union(r.Streams, q.Streams); len(all) > len(r.Streams) {
		r.Streams, r.Settled = all, false
	}
	if !r.hasPromptOf(q) {
		r.Stall = max(r.Stall, OpenedTwice)
	}
	return r
}

// takeJoin needs no bytes compared, since the older run's may be gone while its results are not.
func (r RunRecord) takeJoin(q RunRequest) RunRecord {
	r.Forked, r.Joined = true, Union(r.Joined, []uint64{q.After})
	if q.Frames < r.Restored {
		r.Stall = NumberUsedAgain
	}
	return r
}

// takeEnd decides a queued end. If it crossed another command, the one that hides no gap stands: the longer end, or a
// reopening. But it does not bring back a length that has been corrected, since it may be that very mistake.
func (r RunRecord) takeEnd(q RunRequest) RunRecord {
	if r.Sequence == 0 {
		r.Sequence, r.Patterns, r.Streams, r.JoinersOweAll = q.Sequence, q.Patterns, q.Streams, true
	}
	reopened, givenSince, overruled := !r.Ended && r.EndVersion > q.After, r.Lengths[q.Frames] > q.After, r.Overruled
	r.EndVersion, r.Dequeued = max(r.EndVersion, q.After), raised(r.Dequeued, q.Frames, q.After+1)
	switch {
	case givenSince && r.Ended && r.Frames == q.Frames:
	case givenSince, reopened, r.Frames > q.Frames:
		r, overruled = r.given(q.Frames), Union(overruled, []uint32{q.Frames})
	case r.Ended && r.Frames < q.Frames:
		r, overruled = r.WithEnd(q.Frames), Union(overruled, []uint32{r.Frames})
	default:
		r = r.WithEnd(q.Frames)
	}
	r.Overruled = overruled
	return r
}

// compare orders requests alike at every keeper. The earlier of two openings comes first.
func (q RunRequest) compare(o RunRequest) int {
	order := cmp.Or(cmp.Compare(q.Kind, o.Kind), cmp.Compare(q.After, o.After), cmp.Compare(o.Frames, q.Frames),
		cmp.Compare(q.Opened, o.Opened), cmp.Compare(q.Period, o.Period), slices.Compare(q.Streams, o.Streams),
		cmp.Compare(q.Program, o.Program), cmp.Compare(q.Keys, o.Keys), CompareBools(q.Copied, o.Copied),
		cmp.Compare(q.Defaults, o.Defaults), cmp.Compare(q.Given, o.Given), compareBounds(q.Bounds, o.Bounds))
	if order != 0 || maps.Equal(q.Parameters, o.Parameters) {
		return order
	}
	return cmp.Compare(fmt.Sprintf("%q", q.Parameters), fmt.Sprintf("%q", o.Parameters))
}
