package inventory

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Witness says how much a buffer knows of the frames that have passed through it. A buffer that has just
// started knows of none for sure, since its disk may be empty or old.
type Witness struct {
	_ struct{} `cbor:",toarray"`
	// Informed says that a keeper at each site has told it what became of earlier frames.
	Informed bool
	// KnowsAll says that it has also been told all that any store has taken from its earlier lives.
	KnowsAll bool
}

// Saw reports whether the deletion saw the frame that its buffer took with an origin, whatever that origin's flags.
func (d Deletion) Saw(key frame.Key, origin frame.Origin) bool {
	saw := func(in Intake) bool { return in.Origin.Taking() == origin.Taking() && in.Frames.Has(key.N) }
	return slices.ContainsFunc(slices.Concat(d.Hidden, d.Removed), func(e Extent) bool {
		return e.Stream == key.Stream && slices.ContainsFunc(e.Intakes, saw)
	})
}
