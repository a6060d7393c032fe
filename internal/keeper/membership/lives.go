package membership

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
)

// livesMemo has, for each buffer that a keeper has ever heard, the last boot that was looked into.
const livesMemo = "buffers-lives"

// A firstSight is the runs that there were when the keeper first heard one life of a buffer.
type firstSight struct {
	boot uint64
	runs []uint64
}

// sightBuffers needs no ledger, so a run that begins in an outage is still known to be later than a buffer's life.
func (m *Manager) sightBuffers() {
	m.watch.Lock()
	defer m.watch.Unlock()
	for _, s := range m.watch.View.Sources() {
		if s.Role == cluster.Buffer && s.Up && m.watch.View.Informed() && m.sights[s.Name].boot != s.Boot() {
			m.sights[s.Name] = firstSight{s.Boot(), m.watch.View.Runs()}
		}
	}
}

// noteLives tells a buffer that has lost its disk from one that is new, though no keeper that runs knew it before.
func (m *Manager) noteLives(ctx context.Context) {
	known, _ := resultdb.Memo[map[string]uint64](m.db, livesMemo)
	lives, news := map[string]uint64{}, false
	m.watch.Change(func() {
		view := m.watch.View
		for _, s := range view.Sources() {
			life, heard := known[s.Name]
			empty, sight := m.watch.StartedEmpty(s), m.sights[s.Name]
			told := empty && s.Gauges.Recalled || s.Gauges.Witness.Informed
			ready := s.Up && sight.boot == s.Boot() && !s.Gauges.Unread && told
			if s.Role == cluster.Buffer && ready && life != s.Boot() {
				if heard {
					view.BufferRestarted(s, empty, sight.runs, clock.Now())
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
