package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A Kind is a kind of fault.
type Kind string

// Faults that cost only time. Any number may overlap.
const (
	Kill       Kind = "kill"       // peers hear of it at once
	PowerLoss  Kind = "power-loss" // they hear nothing
	Pause      Kind = "pause"
	Isolate    Kind = "isolate"
	Estrange   Kind = "estrange" // the machines of one Circle cannot reach each other, and reach all the rest
	FillDisk   Kind = "fill-disk"
	SlowDisk   Kind = "slow-disk"
	HangDisk   Kind = "hang-disk" // one Disk of each machine
	FailDisk   Kind = "fail-disk" // every call of it fails; at the end it is mended, and its machine restarted
	Preempt    Kind = "preempt"   // a worker gets SIGTERM
	Cut        Kind = "cut"       // a location, from Other or from both
	Sag        Kind = "sag"       // a site's link, To a share of itself
	SlowLink   Kind = "slow-link" // each machine moves To times its own share of the data rate. See uneven.go
	Reroute    Kind = "reroute"   // a site's messages take Delay each way
	Lossy      Kind = "lossy"     // messages are held up and connections broken, everywhere
	NoLedger   Kind = "no-ledger"
	LoseLedger Kind = "lose-ledger" // every member is emptied; at the end an operator restores it
	OldLedger  Kind = "old-ledger"  // after a restore, every member has the disk that it lost; at the end the restored ones are back
)

// Faults that destroy copies. The promises cover one at a time, so one that
// falls due before the last is mended is played as a power loss.
const (
	Wipe     Kind = "wipe"
	Rollback Kind = "rollback" // to the disk as it was Age ago
	Corrupt  Kind = "corrupt"  // silently, until the copies are read or scrubbed
)

// A Fault befalls every machine that its Location, Role and Index match. Empty ones match all.
type Fault struct {
	At, For  time.Duration
	Kind     Kind
	Location string
	Role     cluster.Role
	Index    []int

	Disk   int
	Circle int // 0 or 1
	Other  string
	To     float64
	Age    time.Duration
	Delay  time.Duration
}

func (f Fault) String() string {
	text := fmt.Sprintf("at %s for %s: %s %s %s %v", f.At, f.For, f.Kind, f.Location, f.Role, f.Index)
	switch f.Kind {
	case Cut:
		text += " from " + f.Other
	case HangDisk, FailDisk:
		text += fmt.Sprint(" disk ", f.Disk)
	case Sag, SlowLink:
		text += fmt.Sprintf(" to %.2f", f.To)
	case Reroute:
		text += " to " + f.Delay.String()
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
		old := map[*machine]disks{}
		if f.Kind == Rollback {
			time.AfterFunc(max(0, f.At-f.Age), func() {
				for _, m := range hit {
					old[m] = m.disks.afterPowerCut(0)
				}
			})
		}
		time.AfterFunc(f.At, func() {
			w.trace(hit[0], "fault", f)
			if f.Kind == Wipe || f.Kind == Rollback || f.Kind == Corrupt {
				if !w.mended() && !w.heldAgain(hit) {
					f.Kind = PowerLoss
				} else {
					w.destroy(f, hit, old)
				}
			}
			if f.Kind == LoseLedger {
				damaged := w.damage.tookDisks() && !w.mended()
				w.ledger.lostWithDisks = damaged && slices.ContainsFunc(slices.Concat(w.stores[:]...), func(m *machine) bool { return len(w.damage.disks[m]) > 0 })
			}
			w.apply(f, hit, 1)
			time.Sleep(f.For)
			w.trace(hit[0], "end of the fault", f)
			w.apply(f, hit, -1)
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
		w.sags[here] = inForce(w.sags[here], f.To, by)
	case Reroute:
		w.longer[here] += time.Duration(by) * (f.Delay - wanDelay)
	case Lossy:
		w.lossy += by
	case NoLedger:
		w.ledger.outages += by
	case OldLedger:
		w.ledger.swapDisks()
	case LoseLedger:
		if by > 0 {
			w.loseLedger()
		} else {
			w.recoverLedger()
		}
	default:
		for _, m := range hit {
			m.apply(f, by)
		}
	}
}

// inForce adds a fault's number to those in force, or takes it out.
func inForce(all []float64, to float64, by int) []float64 {
	if i := slices.Index(all, to); by < 0 {
		return slices.Delete(all, i, i+1)
	}
	return append(all, to)
}

// preemptNotice is the time from SIGTERM to SIGKILL.
const preemptNotice = 5 * time.Second

func (m *machine) apply(f Fault, by int) {
	if f.Kind != Isolate {
		m.hampered = m.world.now()
	}
	switch f.Kind {
	case Preempt:
		if by > 0 && m.running() {
			m.life.terminate()
			time.AfterFunc(preemptNotice, m.life.kill)
			m.life = nil
		}
		m.down += by
	case Kill:
		m.down += by
	case PowerLoss, Wipe, Rollback:
		m.down, m.dark = m.down+by, m.dark+by
		if by > 0 {
			m.disks = m.disks.afterPowerCut(rand.Float64())
		}
	case Pause:
		m.paused += by
		if m.running() {
			m.life.Resume()
			m.resumed = m.world.now()
		} else if m.life != nil {
			m.life.Pause()
		}
	case Isolate:
		m.isolated += by
	case Estrange:
		m.estranged[f.Circle] += by
	case FillDisk:
		m.full += by
		for _, v := range m.disks {
			v.fs.SetFull(m.full > 0)
		}
	case HangDisk:
		m.hung[f.Disk] += by
	case FailDisk:
		if m.failed[f.Disk] += by; by < 0 {
			m.apply(Fault{Kind: PowerLoss}, 1)
			m.apply(Fault{Kind: PowerLoss}, -1)
		}
	case SlowDisk:
		m.slow += by
	case SlowLink:
		m.slowLinks = inForce(m.slowLinks, f.To, by)
	}
	if m.down > 0 && m.life != nil {
		m.life.kill()
		m.life = nil
	} else if m.down == 0 && m.life == nil {
		m.start()
	}
}

// destroy takes copies off disks, and has the checker look at what is left.
func (w *world) destroy(f Fault, hit []*machine, old map[*machine]disks) {
	w.figures.Damages++
	w.noteOutputs(hit)
	w.damage = damage{at: w.now(), silent: f.Kind == Corrupt, disks: map[*machine]disks{}}
	for _, m := range hit {
		if f.Kind == Wipe {
			must(os.RemoveAll(m.Dir))
			m.savedMap = nil
		}
		w.damage.disks[m] = m.disks.afterPowerCut(0)
		for slot, v := range m.disks {
			switch f.Kind {
			case Wipe:
				m.disks[slot] = newVolume(m, slot)
			case Rollback:
				m.disks[slot] = old[m][slot]
			default:
				v.rot()
			}
		}
	}
	w.checkDamage(hit)
	w.excuseDestroyed(hit)
}
