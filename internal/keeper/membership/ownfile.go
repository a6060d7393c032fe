package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
)

// The first keeper to reach a ledger with no map makes its own file the first. Later, a keeper that starts with another
// file than it last did proposes that file, so that a cluster can also be changed by editing its file and restarting.
// Nothing in a file tells an edit from an old copy, which a mistake may have left on one machine, or at one site. So a
// node in another location must have started with it too, unless all that it does is to guard runs against deletion.
// A file that takes something away, loosens a safeguard, or was that of an earlier map, must be that of every keeper.

// Compared reports whether the keeper's own file has been compared with the map, and has become the map if it may.
func (m *Manager) Compared() bool { return m.watch.FileCompared.Load() }

// Refusal says why the changes in the keeper's own file are not made, or is empty.
func (m *Manager) Refusal() string {
	if refusal := m.refusal.Load(); refusal != nil {
		return *refusal
	}
	return ""
}

// offerOwnFile fails only if the ledger does.
func (m *Manager) offerOwnFile(ctx context.Context, current stored) error {
	if err := m.declare(ctx, current); err != nil {
		return err
	}
	var refusal string
	if current.Epoch == 0 || m.proposes(current) {
		if err := m.checkOwnFile(ctx, current); err != nil {
			refusal = err.Error()
		} else if err := m.replace(m.watch.Life, current, m.ownChange(current), m.withOwnFile); err != nil {
			return err
		} else {
			m.Log.Info("this keeper's file has become the cluster's map", "epoch", current.Epoch+1)
		}
	}
	if refusal != "" && refusal != m.Refusal() {
		m.Log.Warn("the changes in this keeper's file are not made", "why", refusal)
	}
	m.refusal.Store(&refusal)
	m.watch.FileCompared.Store(true)
	return nil
}

// declare tells the ledger which file the keeper has, if that is news.
func (m *Manager) declare(ctx context.Context, current stored) error {
	last := m.db.Guardians()[m.Self.Name].File
	if last == m.digest {
		return nil
	}
	g := results.Guardian{File: m.digest}
	if isEdit(current.Map, last, m.digest) {
		g.Epoch, g.Archive, g.Grace = max(current.Epoch, 1), m.Maps.Own.Demand(), m.Maps.Own.DeleteGrace
	}
	return m.db.SetGuardian(ctx, g)
}

// isEdit reports whether a keeper that has gone from one file to another asks for a change. After an apply, a file of
// an earlier epoch has only been slow to reach its machine, unless it has taken the place of a later one.
func isEdit(current *clustermap.Map, last, now string) bool {
	for _, digest := range slices.Backward(current.Digests) {
		if digest == now {
			return current.Applied == 0 && !current.Has(now)
		} else if digest == last {
			break
		}
	}
	return true
}

// proposes reports whether the keeper proposes its file in place of the current map.
func (m *Manager) proposes(current stored) bool {
	g := m.db.Guardians()[m.Self.Name]
	return g.File == m.digest && g.Epoch == current.Epoch && !current.Has(m.digest)
}

// checkOwnFile says why the keeper's file may not follow the current map.
func (m *Manager) checkOwnFile(ctx context.Context, current stored) error {
	if current.Epoch == 0 {
		if s := watch.Read(m.watch, (*catalog.View).Outdated); s != nil {
			return errors.New("the ledger has no map, but " + s.Name + " has one, which may be newer than the file")
		}
		return nil
	}
	if err := m.checkConsent(current, slices.Contains(current.Digests, m.digest)); err != nil {
		return err
	}
	return m.check(ctx, m.ownChange(current))
}

func (m *Manager) ownChange(current stored) change {
	earlier := slices.Contains(current.Digests, m.digest)
	// A machine that has answered since the keeper started is not gone for good.
	return change{file: m.Maps.Own, gone: func(s *catalog.Source) bool { return !earlier && s.Asked.IsZero() }}
}

func (m *Manager) withOwnFile(last *clustermap.Map) *clustermap.Map {
	next := last.Next(m.Maps.Own, nil, clock.Now())
	if last.Epoch == 0 && slices.ContainsFunc(m.db.Runs(), m.hasResults) { // only f8cda1f committed any with no map
		next.Declared = 0
	}
	return next
}

func (m *Manager) hasResults(run uint64) bool {
	return slices.ContainsFunc(m.db.Passes(run), func(p results.Pass) bool { return m.db.Count(run, p.Name) > 0 })
}

// checkConsent says why the keepers that have started with this keeper's file are not enough to make it the map.
func (m *Manager) checkConsent(current stored, earlier bool) error {
	shared, err := m.Maps.Own.ParseBeside(current.File)
	if err != nil {
		return err
	}
	if err := m.checkAgainstApply(current, shared, earlier); err != nil {
		return err
	}
	risk := cmp.Or(takesAway(shared, m.Maps.Own), shared.LoosenedBy(m.Maps.Own))
	switch other := m.dissenter(); {
	case other != "" && risk != "":
		return fmt.Errorf("the file %s, and %s has not started with it", risk, other)
	case other != "" && (earlier || current.Applied > 0):
		return fmt.Errorf("the file may be out of date, and %s has not started with it", other)
	}
	if !m.seconded() && !shared.Settings().SameButForDeletion(m.Maps.OwnSettings()) {
		return errors.New("the file may be out of date, and no node in another location has started with it")
	}
	return nil
}

// checkAgainstApply keeps a restart from undoing a `cluster apply`. The file's time can only hold a change back, and
// never one that only guards runs against deletion.
func (m *Manager) checkAgainstApply(current stored, shared *cluster.Config, earlier bool) error {
	loss := takesAway(shared, m.Maps.Own)
	if earlier { // such a file vouches for nothing
		loss = cmp.Or(loss, shared.LoosenedBy(m.Maps.Own))
	}
	switch {
	case current.Applied == 0:
	case loss != "":
		return fmt.Errorf("the file %s, and may be older than the one that was last applied", loss)
	case m.Maps.Own.WrittenBefore(current.Applied) && !shared.Settings().SameButForDeletion(m.Maps.OwnSettings()):
		return errors.New("the file seems to be older than the one that was last applied")
	}
	return nil
}

// seconded reports whether a keeper, a buffer or a store in another location has started with this keeper's file.
func (m *Manager) seconded() bool {
	guardians := m.db.Guardians()
	for _, keeper := range m.Config.Select(m.Config.OtherSite(m.Self.Location), cluster.Keeper) {
		if guardians[keeper.Name].File == m.digest {
			return true
		}
	}
	return m.watch.FileSeconded()
}

// dissenter names a keeper that is in both the map and this keeper's file, and has started with another file.
func (m *Manager) dissenter() string {
	guardians := m.db.Guardians()
	for _, keeper := range m.Config.Select("", cluster.Keeper) {
		if m.Maps.Own.Lists(keeper) && guardians[keeper.Name].File != m.digest {
			return keeper.Name
		}
	}
	return ""
}
