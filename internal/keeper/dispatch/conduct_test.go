package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

func TestAWorkerThatStandsOutIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		usual, odd     time.Duration
		quick, sitting []string
	}{
		"one that answers at once":      {usual: 2 * time.Second, odd: 10 * time.Millisecond, quick: []string{"w0"}},
		"one that overtakes all others": {usual: 20 * time.Second, odd: 10 * time.Millisecond, quick: []string{"w0"}},
		"one that never answers":        {usual: 2 * time.Second, odd: time.Hour, sitting: []string{"w0"}},
		"a fast machine":                {usual: 2 * time.Second, odd: 400 * time.Millisecond},
		"a slow machine":                {usual: time.Second, odd: 8 * time.Second},
		"a program that takes a moment": {usual: 500 * time.Millisecond, odd: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 1, 0)
			w.hire(w.keepers[0], 2)
			for i := range 5 {
				w.hire(w.keepers[i%2], 4)
			}
			w.program = func(p *process, _ work.Lease) (time.Duration, work.State) {
				if p == w.workers[0] {
					return c.odd, work.Finished
				}
				return c.usual, work.Finished
			}
			conduct := func() (all Conduct) {
				for _, k := range w.keepers {
					all.Merge(k.Conduct())
				}
				return all
			}
			w.detect(120)
			all := conduct()
			if quick, sitting := all.Named(); !slices.Equal(quick, c.quick) || !slices.Equal(sitting, c.sitting) {
				t.Errorf("%v are quick and %v sit on leases, of %v", quick, sitting, all.Paces)
			}
			w.wait(paceKept + 2*time.Minute)
			if paces := conduct().Paces; len(paces) > 0 {
				t.Errorf("long after, the keepers remember %v", paces)
			}
		})
	}
}
