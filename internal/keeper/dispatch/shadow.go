package dispatch

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// shadowAfter is how long the other site may have a frame before this one, if it has idle slots, tries it too.
var shadowAfter = 10 * time.Second

// A sighting is some frames that the other site was first seen to have claimed at one moment.
type sighting struct {
	frames frame.Set
	at     time.Time
}

// shadow backs up the other site's long attempts, with no claim, while a fifth of the slots stay idle.
func (t *Table) shadow() {
	for _, s := range t.series {
		for len(s.sightings) > 0 && t.now.Sub(s.sightings[0].at) > shadowAfter {
			for n := range s.sightings[0].frames.Intersect(s.facts.Far).Intersect(s.facts.Due).Minus(s.taken).All() {
				if t.rank(s, n) == otherKeeper || t.counts.Busy > t.counts.Slots*4/5 {
					continue
				}
				k := t.task(s, n)
				if w := t.workerFor(k); w != nil {
					t.grant(w, k)
				}
			}
			s.sightings = s.sightings[1:]
		}
	}
}
