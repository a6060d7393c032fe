package membership

import (
	"context"
	"maps"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// replace makes a change that has passed its check. follow gives the map that is to follow another.
//
// A buffer may take a frame just after it has said that it has none. So those that the change removes are first closed,
// by a map of the same epoch, and are then asked again. They are opened again if the change is not made.
func (m *Manager) replace(
	ctx context.Context, current stored, c change, follow func(*clustermap.Map) *clustermap.Map,
) (err error) {
	if buffers := m.toClose(c.file); len(buffers) > 0 {
		if current, err = m.confirm(ctx, current, current.Closing(cluster.Names(buffers), clock.Now())); err != nil {
			return err
		}
		m.Gossip.HandOutMap(ctx)
		closed := time.Now()
		if err = watch.Await(ctx, func() error { return m.checkRemovals(buffers, closed, c.gone) }); err != nil {
			err = wire.Errorf(http.StatusConflict, "%w", err)
		}
	}
	if err == nil {
		_, err = m.confirm(ctx, current, follow(current.Map), m.premises(c)...)
	}
	if err != nil && len(current.Closed) > 0 {
		if _, failure := m.confirm(ctx, current, current.Closing(nil, clock.Now())); failure != nil {
			return failure
		}
	}
	return err
}

// A sighting is when a keeper first saw a map in the ledger.
type sighting struct {
	serial int64
	at     time.Time
}

// abandoned reports whether a map has kept buffers closed for longer than a removal takes, so that its keeper may have
// died. To open them is safe even if it has not: its next write then fails.
func (s *sighting) abandoned(current *clustermap.Map, now time.Time) bool {
	if s.serial != current.Serial {
		*s = sighting{current.Serial, now}
	}
	return len(current.Closed) > 0 && now.Sub(s.at) > ledgerWait
}

// premises keep an eviction from crossing a change of archives. Other changes do not wait for the runs to stand still.
func (m *Manager) premises(c change) []func() error {
	samePlace := func(a, b *cluster.Archive) bool { return a.Place() == b.Place() }
	now := m.Config.Now().Retention.Archives
	if len(now) == 0 || maps.EqualFunc(now, c.file.Retention.Archives, samePlace) {
		return nil
	}
	return []func() error{func() error {
		if err := m.checkArchives(c.file, c.givenUp); err != nil {
			return wire.Errorf(http.StatusConflict, "%w", err)
		}
		return nil
	}}
}

// toClose lists the buffers that a file removes, unless they are silent, and so have been given up.
func (m *Manager) toClose(next *cluster.Config) (buffers []*cluster.Node) {
	for _, s := range m.watch.Sources() {
		if s.Role == cluster.Buffer && s.Up && !next.Lists(s.Node) {
			buffers = append(buffers, s.Node)
		}
	}
	return buffers
}

// confirm is commit, with an error for a client.
func (m *Manager) confirm(
	ctx context.Context, old stored, next *clustermap.Map, premises ...func() error,
) (stored, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerWait)
	defer cancel()
	made, err := m.commit(ctx, old, next, premises...)
	if err != nil && wire.Status(err) != http.StatusConflict {
		err = wire.Errorf(http.StatusServiceUnavailable,
			"the change is not confirmed, and may be made all the same; it is safe to repeat: %w", err)
	}
	return made, err
}
