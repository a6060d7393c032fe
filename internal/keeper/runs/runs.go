package runs

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// GetRun answers with a run's summary.
func (m *Manager) GetRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	stale := !m.db.Loaded() || m.db.Problem() != nil
	run, err := m.progress.Summary(t.Run)
	if err != nil {
		return err
	}
	run.PassesStale = stale
	if request.WithoutPasses(r) {
		run.Passes, run.PassesStale = []client.Pass{}, true
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

// GetRuns lists the runs, the highest number first. It answers with one page of them, and
// links to the next: that of the numbers below `before`.
func (m *Manager) GetRuns(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	m.watch.Lock()
	ids := m.watch.View.Runs()
	m.watch.Unlock()
	if r.URL.Query().Has("before") {
		before, err := frame.ParseRun(r.URL.Query().Get("before"))
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "before: %w", err)
		}
		below, _ := slices.BinarySearch(ids, before)
		ids = ids[:below]
	}
	slices.Reverse(ids)
	runs := m.progress.SummariesOf(ids)
	if request.WithoutPasses(r) {
		for i := range runs {
			runs[i].Passes, runs[i].PassesStale = []client.Pass{}, true
		}
	}
	page := progress.FirstPage(runs)
	if len(page) < len(ids) {
		w.Header().Set("Link", fmt.Sprintf(`</v1/runs?before=%d>; rel="next"`, page[len(page)-1].Run))
	}
	return wire.WriteJSON(w, http.StatusOK, page)
}
