package inventory

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bounds are what has been stated of one stream's extent in a run. An end that nobody has stated is nil.
type Bounds struct {
	// From is the stream's first frame, and To is one more than its last.
	From *uint32 `cbor:"1,keyasint,omitempty"`
	To   *uint32 `cbor:"2,keyasint,omitempty"`
	// Strays are frames that run control has declared to be misnumbered. They stay in the run, but do not widen the
	// extent.
	Strays frame.Set `cbor:"3,keyasint,omitempty"`
	// Former has the ends that stood before each correction. Its length is the version that the next must name.
	Former []Bounds `cbor:"4,keyasint,omitempty"`
}

// Or takes from other bounds the ends that these leave unstated.
func (b Bounds) Or(o Bounds) Bounds {
	b.From, b.To, b.Strays = cmp.Or(b.From, o.From), cmp.Or(b.To, o.To), b.Strays.Union(o.Strays)
	if len(o.Former) > len(b.Former) {
		b.Former = o.Former
	}
	return b
}

// Had reports whether some ends stood before one of the corrections.
func (b Bounds) Had(ends Bounds) bool {
	return slices.ContainsFunc(b.Former, func(f Bounds) bool { return f.states(ends) && !f.Contradicts(ends) })
}

// Contradicts reports whether both state the same end, and differently.
func (b Bounds) Contradicts(o Bounds) bool {
	differ := func(x, y *uint32) bool { return x != nil && y != nil && *x != *y }
	return differ(b.From, o.From) || differ(b.To, o.To)
}

// states reports whether every end that other bounds state is stated here too.
func (b Bounds) states(o Bounds) bool {
	return (b.From != nil || o.From == nil) && (b.To != nil || o.To == nil)
}

// Extent is the numbers from a stream's first frame to its last, given the frames that it has offered. Those widen
// what was stated. A stream with no stated end goes on to its run's end, or for ever while the run is open.
func (r RunRecord) Extent(stream string, offered frame.Set) frame.Range {
	b, extent := r.Bounds[stream], frame.Range{To: frame.MaxN + 1}
	if r.Ended {
		extent.To = r.Frames
	}
	offered = offered.Minus(b.Strays)
	if b.From != nil {
		if *b.From > extent.To { // the run's end is by another counter, and must not make the stream owe nothing
			extent.To = *b.From + 1
		}
		if extent.From = *b.From; !offered.Empty() {
			extent.From = min(extent.From, offered[0].From)
		}
	}
	if b.To != nil {
		extent.To = max(*b.To, offered.End())
	}
	extent.To = max(extent.To, extent.From)
	return extent
}

// WithBounds is the record with other bounds for one stream. After the run's end that counts as a correction.
func (r RunRecord) WithBounds(stream string, b Bounds) RunRecord {
	if old := r.Bounds[stream]; old.states(b) && !old.Contradicts(b) && old.Strays.Equal(b.Strays) {
		return r
	}
	all := map[string]Bounds{}
	maps.Copy(all, r.Bounds)
	all[stream] = b
	if r.Bounds, r.Settled = all, false; r.Ended {
		r.Corrections++
	}
	return r
}

// statesAll reports whether the record has every end that some bounds state.
func (r RunRecord) statesAll(all map[string]Bounds) bool {
	for stream, b := range all {
		if !r.Bounds[stream].states(b) {
			return false
		}
	}
	return true
}

// takeBounds adds the ends that a restored ledger has lost.
func (r RunRecord) takeBounds(all map[string]Bounds) RunRecord {
	for stream, b := range all {
		r = r.WithBounds(stream, r.Bounds[stream].Or(b))
	}
	return r
}

// compareBounds orders two sets of bounds alike at every keeper. JSON has a map's keys in order.
func compareBounds(a, b map[string]Bounds) int {
	if len(a)+len(b) == 0 {
		return 0
	}
	x, _ := json.Marshal(a) // they are strings and numbers
	y, _ := json.Marshal(b)
	return bytes.Compare(x, y)
}

func sizeOfBounds(all map[string]Bounds) (size int) {
	for stream, b := range all {
		size += (5+3*len(b.Former))*numberBytes + len(stream) + rangeBytes*len(b.Strays)
	}
	return size
}
