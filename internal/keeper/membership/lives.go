package membership

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
)

// livesMemo has, for each buffer that a keeper has ever heard, the last boot that was looked into.
const livesMemo = "buffers-lives"

// noteLives tells a buffer that has lost its disk from one that is new, though no keeper that runs knew it before.
func (m *Manager) noteLives(ctx context.Context) {
	known, _ := resultdb.Memo[map[string]uint64](m.db, livesMemo)
	lives, news := map[string]uint64{}, false
	m.watch.Change(func() {
		view := m.watch.View
		for _, s := range view.Sources() {
			life, heard := known[s.Name]
			empty := m.watch.StartedEmpty(s)
			ready := s.Up && view.Informed() && !s.Gauges.Unread && (empty || s.Gauges.Witness.Informed)
			if s.Role == cluster.Buffer && ready && life != s.Boot() {
				if heard {
					view.BufferRestarted(s, empty, clock.Now())
				}
				life, heard, news = s.Boot(), true, true
			}
			if heard {
				lives[s.Name] = life
			}
		}
	})
	if news {
		_ = m.db.SetMemo(ctx, livesMemo, lives) // it is tried again while they differ
	}
}
