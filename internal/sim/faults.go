package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Kind is a kind of fault.
type Kind string

// Faults that cost only time. Any number may overlap.
const (
	Kill      Kind = "kill"       // peers hear of it at once
	PowerLoss Kind = "power-loss" // they hear nothing
	Pause     Kind = "pause"
	Isolate   Kind = "isolate"
	FillDisk  Kind = "fill-disk"
	SlowDisk  Kind = "slow-disk"
	Preempt   Kind = "preempt" // a worker gets SIGTERM
	Cut       Kind = "cut"     // a location, from Other or from both
	Sag       Kind = "sag"     // a site's link, To a share of itself
	Lossy     Kind = "lossy"   // messages are held up and answers lost, everywhere
	NoLedger  Kind = "no-ledger"
)

// Faults that destroy copies. The promises cover one at a time, so one that
// falls due before the last is mended is played as a power loss.
const (
	Wipe     Kind = "wipe"
	Rollback Kind = "rollback" // to the disk as it was Age ago
	Corrupt  Kind = "corrupt"  // silently, until the copies are read or the fault ends with a scrub
)

// A Fault befalls every machine that its Location, Role and Index match. Empty ones match all.
type Fault struct {
	At, For  time.Duration
	Kind     Kind
	Location string
	Role     cluster.Role
	Index    []int

	Other string
	To    float64
	Age   time.Duration
}

func (f Fault) String() string {
	text := fmt.Sprintf("at %s for %s: %s %s %s %v", f.At, f.For, f.Kind, f.Location, f.Role, f.Index)
	switch f.Kind {
	case Cut:
		text += " from " + f.Other
	case Sag:
		text += fmt.Sprintf(" to %.2f", f.To)
	case Rollback:
		text += " by " + f.Age.String()
	}
	return text
}

func (f Fault) hits(m *machine) bool {
	return (f.Location == "" || f.Location == m.Location) && (f.Role == "" || f.Role == m.Role) && (f.Index == nil || slices.Contains(f.Index, m.index))
}

func (w *world) schedule() {
	for _, f := range w.Faults {
		w.calmAt = max(w.calmAt, f.At+f.For)
		hit := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !f.hits(m) })
		old := map[*machine]*disk{}
		if f.Kind == Rollback {
			w.after(max(0, f.At-f.Age), func() {
				for _, m := range hit {
					old[m] = m.disk.clone()
				}
			})
		}
		w.after(f.At, func() {
			if w.trace(hit[0], "fault", f); f.Kind == Wipe || f.Kind == Rollback || f.Kind == Corrupt {
				if !w.mended() {
					f.Kind = PowerLoss
				} else {
					w.destroy(f, hit, old)
				}
			}
			w.apply(f, hit, 1)
			w.after(f.For, func() { w.apply(f, hit, -1) })
		})
	}
}

// apply begins a fault, by 1, or ends it, by -1.
func (w *world) apply(f Fault, hit []*machine, by int) {
	here := hit[0].location
	switch f.Kind {
	case Cut:
		for other := range w.cut {
			if other != here && (f.Other == "" || f.Other == locationName(other)) {
				w.cut[here][other] += by
				w.cut[other][here] += by
			}
		}
	case Sag:
		if i := slices.Index(w.sags[here], f.To); by < 0 {
			w.sags[here] = slices.Delete(w.sags[here], i, i+1)
		} else {
			w.sags[here] = append(w.sags[here], f.To)
		}
	case Lossy:
		w.lossy += by
	case NoLedger:
		w.ledger.outages += by
	default:
		for _, m := range hit {
			m.apply(f.Kind, by)
		}
	}
}

func (m *machine) apply(kind Kind, by int) {
	switch kind {
	case Preempt:
		if by > 0 && m.running() {
			m.life.worker.leave()
		}
		m.down += by
	case Kill:
		m.down += by
	case PowerLoss, Wipe, Rollback:
		m.down, m.dark = m.down+by, m.dark+by
	case Pause:
		if m.paused += by; m.running() {
			m.life.resume()
		}
	case Isolate:
		m.isolated += by
	case FillDisk:
		m.full += by
	case SlowDisk:
		m.slow += by
	}
	if m.down > 0 {
		m.life = nil
	} else if m.life == nil {
		m.start()
	}
	if by < 0 && (kind == Corrupt || kind == Rollback) { // an old disk may have old rot
		m.scrub()
	}
}

// destroy takes copies off disks, and has the checker look at what is left.
func (w *world) destroy(f Fault, hit []*machine, old map[*machine]*disk) {
	w.figures.Damages++
	w.damage = damage{at: w.t, silent: f.Kind == Corrupt, disks: map[*machine]*disk{}}
	for _, m := range hit {
		w.damage.disks[m] = m.disk.clone()
		switch f.Kind {
		case Wipe:
			m.disk = newDisk(len(w.streams))
		case Rollback:
			m.disk = old[m]
		default:
			for i := range m.disk.shelves {
				s := &m.disk.shelves[i]
				for n := range s.Good().All() {
					if w.rng.IntN(4) == 0 {
						s.rotten = s.rotten.With(n)
					}
				}
			}
		}
	}
	w.checkDamage(hit)
}

// scrub reads the corrupt copies, as soon as the machine runs.
func (m *machine) scrub() {
	if !m.running() {
		m.world.after(period, m.scrub)
		return
	}
	for _, s := range m.world.streams {
		for _, name := range []frame.Series{s.raw(), s.outputs()} {
			for n := range m.shelf(name).rotten.All() {
				m.read(name.At(n), frame.Sum{})
			}
		}
	}
}
