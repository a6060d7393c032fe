package dispatch

import (
	"math"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// fewFrames is how many frames may fail at a run's end without putting the program in doubt.
const fewFrames = 10

// A survey is how far a pass's program has got.
type survey struct {
	ends, soundTo []uint32 // for each stream, where its frames end, and where its last two successes in a row do
	beyond        int      // the frames after those that have not succeeded
	accepted      bool     // see Facts.AcceptFailures
}

func (t *Table) survey(p *pass) survey { return t.surveyIn(p, p.id.Name) }

// surveyIn surveys a pass's streams in the pass of the given name.
func (t *Table) surveyIn(p *pass, name string) (v survey) {
	for _, stream := range p.streams {
		facts := t.config.Facts(p.series(stream).InPass(name))
		all, succeeded := facts.Due.Union(facts.Done), facts.succeeded()
		rest, soundTo := all.Minus(succeeded), uint32(0)
		// A pass may leave numbers out, so "in a row" means with none of the rest between them.
		for _, between := range slices.Backward(frame.Span(0, math.MaxUint32).Minus(rest)) {
			if row := succeeded.Intersect(frame.Set{between}); row.Len() >= 2 {
				soundTo = row.End()
				break
			}
		}
		v.ends, v.soundTo = append(v.ends, all.End()), append(v.soundTo, soundTo)
		v.beyond += rest.Minus(frame.Span(0, soundTo)).Len()
		v.accepted = facts.AcceptFailures
	}
	return v
}

// gotPast reports whether the program is shown to be sound at a frame's number, or need no longer be.
func (v survey) gotPast(n uint32) bool {
	reach, sound := 0, 0
	for i := range v.ends {
		if v.ends[i] > n {
			reach++
		}
		if v.soundTo[i] > n {
			sound++
		}
	}
	return v.accepted || 2*sound >= reach
}

// vouchesFor reports whether a failure at a frame's number would be the frame's own.
func (v survey) vouchesFor(n uint32) bool { return v.beyond <= fewFrames || v.gotPast(n) }

// voucher is vouchesFor in the pass that a retry redoes. Any other pass has only itself to go by.
func (t *Table) voucher(p *pass) func(n uint32) bool {
	if p.retries == "" {
		return func(uint32) bool { return false }
	}
	return t.surveyIn(p, p.retries).vouchesFor
}

// scatter picks a member of a set. Successive turns fall far apart, and so outside any run of bad frames.
func scatter(set frame.Set, turn uint64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	index := (turn * golden >> 32) * uint64(set.Len()) >> 32
	return set.Lowest(int(index)+1).End() - 1
}
