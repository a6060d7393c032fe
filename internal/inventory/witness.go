package inventory

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Witness says for which runs a buffer knows of every frame that has passed through it. A buffer that has just
// started is a witness to none, since its disk may be empty or old.
type Witness struct {
	_ struct{} `cbor:",toarray"`
	// Informed says that a keeper at each site has told it what became of earlier frames.
	Informed bool
	// FromRun is above every run that had begun by then. It falls to 0 once it has been told what every store has.
	FromRun uint64
}

// Covers reports whether the buffer is a witness to a run.
func (w Witness) Covers(run uint64) bool { return w.Informed && run >= w.FromRun }

// Saw reports whether the deletion saw the frame that its buffer took with an origin, whatever that origin's flags.
func (d Deletion) Saw(key frame.Key, origin frame.Origin) bool {
	saw := func(in Intake) bool { return in.Origin.Taking() == origin.Taking() && in.Frames.Has(key.N) }
	return slices.ContainsFunc(slices.Concat(d.Hidden, d.Removed), func(e Extent) bool {
		return e.Stream == key.Stream && slices.ContainsFunc(e.Intakes, saw)
	})
}
