package runs

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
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
	query := r.URL.Query()
	wanted, err := parseFilter(query)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	ids := slices.DeleteFunc(m.watch.RunsWithResults(), func(id uint64) bool {
		return !wanted.lets(id, m.watch.RunRecord(id))
	})
	slices.Reverse(ids)
	runs := m.progress.SummariesOf(ids)
	if request.WithoutPasses(r) {
		for i := range runs {
			runs[i].Passes, runs[i].PassesStale = []client.Pass{}, true
		}
	}
	page := progress.FirstPage(runs)
	if len(page) < len(ids) {
		query.Set("before", fmt.Sprint(page[len(page)-1].Run))
		query.Del("authz")
		w.Header().Set("Link", fmt.Sprintf(`</v1/runs?%s>; rel="next"`, query.Encode()))
	}
	return wire.WriteJSON(w, http.StatusOK, page)
}
