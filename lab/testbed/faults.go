package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// The hosts play the faults of processes, and the operator those of the network.
var (
	ofProcesses = []scenario.Kind{scenario.Kill, scenario.Pause, scenario.Wipe, scenario.Preempt}
	ofNetwork   = []scenario.Kind{scenario.Sag, scenario.Lossy, scenario.Reroute, scenario.Cut}
)

// checkFaults refuses the faults that nobody would play as they are written.
func checkFaults(s *scenario.Scenario) error {
	leader := func(t scenario.Target) bool { return t.Location == scenario.Leader }
	part := func(t scenario.Target) bool { return t.Role != "" || leader(t) }
	for _, f := range s.Faults {
		ofLocations := f.Count == 0 && f.Share == 0 && !slices.ContainsFunc(slices.Concat(f.Targets, f.From), part)
		ofNodes := f.Disks == 0 && !slices.ContainsFunc(f.Targets, leader)
		switch {
		case f.OfDetector():
		case f.Is(ofNetwork...) && ofLocations:
		case (f.Is(ofProcesses...) || f.Do == scenario.SlowLink) && ofNodes:
		default:
			return fmt.Errorf("line %d, %v: a testbed plays only the detector's faults, %v of whole locations, and %v of whole nodes other than the leader",
				f.Line, f, ofNetwork, append(slices.Clip(ofProcesses), scenario.SlowLink))
		}
	}
	return nil
}

// draw picks the nodes that a fault strikes in the whole cluster. Every host draws the same.
func draw(f scenario.Fault, c *cluster.Config) []*cluster.Node {
	return scenario.Draw(f, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *cluster.Node) bool {
		covered := slices.ContainsFunc(f.Targets, func(t scenario.Target) bool { return t.Covers(n.Location, n.Role) })
		return !covered || f.Do == scenario.Preempt && n.Role != cluster.Worker
	}))
}

// playFault plays a fault on one of the host's nodes, and records when it really did.
func (p *player) playFault(ctx context.Context, index int, f scenario.Fault, n *process) error {
	if !p.SleepUntil(ctx, f.At) {
		return ctx.Err()
	}
	played := history.Fault{Index: index, From: history.Now()}
	played.Struck = []history.Node{{Name: n.Name, Location: n.Location, Role: n.Role, Streams: n.Streams}}
	n.begin(f)
	if !p.SleepUntil(ctx, f.At+f.Notice) {
		return ctx.Err()
	}
	if err := n.strike(f); err != nil {
		return err
	}
	if played.Done = history.Now(); f.For > 0 {
		if !p.SleepUntil(ctx, f.At+f.Notice+f.For) {
			return ctx.Err()
		}
		played.Undoing = history.Now()
		if err := n.undo(f); err != nil {
			return err
		}
		played.To = history.Now()
	}
	p.Record(history.Event{Fault: &played})
	return nil
}

// A process is one of a host's nodes. Faults may overlap on it, and it runs again when the last is undone.
type process struct {
	*cluster.Node
	cluster *local.Cluster

	mu           sync.Mutex
	down, paused int // how many faults make it so
}

// begin pauses the process, or gives it notice.
func (p *process) begin(f scenario.Fault) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.Do == scenario.Pause {
		p.paused++
		p.signal(syscall.SIGSTOP)
		return
	}
	if p.down++; f.Notice > 0 {
		p.signal(syscall.SIGTERM)
	}
}

// strike ends the process, unless the fault is a pause.
func (p *process) strike(f scenario.Fault) error {
	if f.Do == scenario.Pause {
		return nil
	}
	err := p.cluster.Kill(p.Name)
	if f.Do == scenario.Wipe {
		err = errors.Join(err, os.RemoveAll(p.Dir))
	}
	return err
}

func (p *process) undo(f scenario.Fault) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.Do == scenario.Pause {
		if p.paused--; p.paused == 0 {
			p.signal(syscall.SIGCONT)
		}
		return nil
	}
	if p.down--; p.down > 0 {
		return nil
	}
	err := p.cluster.StartNode(p.Name)
	if p.paused > 0 {
		p.signal(syscall.SIGSTOP)
	}
	return err
}

// signal does nothing to a process that is down.
func (p *process) signal(signal syscall.Signal) { _ = p.cluster.Signal(p.Name, signal) }

func (p *process) takenDown() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.down > 0
}
