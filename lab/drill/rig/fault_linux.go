package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// Apply plays one of the scenario's faults, other than the detector's, and
// returns once it is in full effect: for a preemption, after the notice. Faults
// may be applied and undone concurrently. Any error is an *Unplayable.
func (r *Rig) Apply(ctx context.Context, f scenario.Fault) (Effect, error) {
	explain := func(err error) error {
		if err == nil {
			return nil
		}
		return unplayable(fmt.Errorf("line %d, %s: %w", f.Line, f, err))
	}
	began := time.Now()
	effect, err := r.apply(ctx, f)
	undo := effect.Undo
	effect.Undo = func() error {
		if undo != nil {
			if err := undo(); err != nil {
				return explain(err)
			}
		}
		return explain(each(r.machines, func(m *machine) error { return m.restartIfStopped(began) }))
	}
	return effect, explain(err)
}

func (r *Rig) apply(ctx context.Context, f scenario.Fault) (Effect, error) {
	if f.Is(scenario.Sag, scenario.Lossy, scenario.Reroute) {
		return r.degrade(f)
	}
	candidates, err := r.candidates(ctx, f.Targets)
	if err != nil {
		return Effect{}, err
	}
	switch f.Do {
	case scenario.Cut:
		return r.cut(ctx, f, candidates)
	case scenario.Corrupt:
		return r.corrupt(ctx, f, candidates)
	}
	hit := draw(f, candidates)
	effect := Effect{Hit: names(hit), Undo: func() error {
		return each(hit, func(m *machine) error { return m.remove(f) })
	}}
	if f.Disks > 0 {
		effect.Disks = map[string][]int{}
		for _, m := range hit {
			effect.Disks[m.Name] = m.disksStruckBy(f)
		}
	}
	if f.Is(takesDown...) {
		return effect, r.takeDown(ctx, f, hit)
	}
	return effect, each(hit, func(m *machine) error { return m.add(f) })
}

func (r *Rig) takeDown(ctx context.Context, f scenario.Fault, hit []*machine) error {
	signal := unix.SIGKILL
	if f.Notice > 0 {
		signal = unix.SIGTERM
	}
	// All are signalled before any is waited for, as when a room loses power.
	err := each(hit, func(m *machine) error {
		if m.process != nil {
			m.process.end(signal)
		}
		return m.add(f)
	})
	if !clock.Sleep(ctx, f.Notice) || err != nil {
		return errors.Join(err, ctx.Err())
	}
	err = each(hit, func(m *machine) error {
		if err := m.kill(); err != nil {
			return err
		}
		switch f.Do {
		case scenario.PowerLoss:
			return m.cutPower()
		case scenario.Wipe:
			return m.wipe(f)
		case scenario.Rollback:
			return m.restore(f)
		}
		return nil
	})
	if f.Do == scenario.Rollback {
		err = errors.Join(err, each(r.machines, func(m *machine) error { return m.dropSnapshots(f.Seed) }))
	}
	return err
}

// Begin marks the scenario's time zero. From then on the rig takes, for each
// rollback, a snapshot of every disk that it might draw. One that reaches back
// further gets the disk as it is now, before any frame.
func (r *Rig) Begin() {
	for _, f := range r.scenario.Faults {
		if f.Do != scenario.Rollback {
			continue
		}
		snapshot := func() {
			exposed := r.where(func(m *machine) bool { return m.exposedTo(f) })
			err := each(exposed, func(m *machine) error { return m.snapshot(f) })
			if err != nil && r.ctx.Err() == nil {
				slog.Error("a rollback will fail for want of a snapshot", "line", f.Line, "err", err)
			}
		}
		if f.At <= f.Age {
			snapshot()
			continue
		}
		timer := time.AfterFunc(f.At-f.Age, snapshot)
		context.AfterFunc(r.ctx, func() { timer.Stop() })
	}
}

// degrade plays a sag, a lossy link or another route.
func (r *Rig) degrade(f scenario.Fault) (effect Effect, err error) {
	impairment := wan.Impairment{Sag: map[int]float64{}, Loss: map[int]float64{}, Delay: map[int]time.Duration{}}
	for _, t := range scenario.Draw(f, f.Targets) {
		switch location := r.location(t.Location); f.Do {
		case scenario.Sag:
			impairment.Sag[location] = f.To
		case scenario.Lossy:
			impairment.Loss[location] = f.To
		case scenario.Reroute:
			impairment.Delay[location] = f.Delay
		}
		effect.Hit = append(effect.Hit, t.Location)
	}
	effect.Undo, err = r.wan.Impair(impairment)
	return effect, err
}

func (r *Rig) cut(ctx context.Context, f scenario.Fault, candidates []*machine) (effect Effect, err error) {
	hit := draw(f, candidates)
	cut := wan.Cut{Inside: r.addresses(candidates, f.Targets), OneWay: f.OneWay}
	if f.Count > 0 || f.Share > 0 {
		cut.Inside = r.addresses(hit, nil)
	}
	if len(f.From) > 0 {
		others, err := r.candidates(ctx, f.From)
		if err != nil {
			return Effect{}, err
		}
		if cut.Outside = r.addresses(others, f.From); len(cut.Outside) == 0 {
			return Effect{}, errors.New("there is nothing to be cut from")
		}
	}
	effect.Hit = names(hit)
	effect.Undo, err = r.wan.Impair(wan.Impairment{Cut: cut})
	return effect, err
}

// addresses are those of the machines, and of the clients in each target that is a whole location.
func (r *Rig) addresses(machines []*machine, targets []scenario.Target) map[netip.Addr]bool {
	addresses := map[netip.Addr]bool{}
	for _, m := range machines {
		addresses[m.host.Addr] = true
	}
	for _, t := range targets {
		if clients := r.clients[t.Location]; clients != nil && t.Role == "" {
			addresses[clients.Addr] = true
		}
	}
	return addresses
}

func names(machines []*machine) []string {
	names := make([]string, len(machines))
	for i, m := range machines {
		names[i] = m.Name
	}
	return names
}
