package keeper

import (
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/web"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// getOverview answers the dashboard. Its map is of the newest run unless `run`
// names another, and of the whole run unless `from` and `to` name a range.
func (k *keeper) getOverview(w http.ResponseWriter, r *http.Request, _ target) error {
	query := r.URL.Query()
	var numbers [3]uint64
	for i, p := range []struct {
		name string
		bits int
	}{{"run", 64}, {"from", 32}, {"to", 32}} {
		var err error
		if numbers[i], err = strconv.ParseUint(query.Get(p.name), 10, p.bits); err != nil && query.Has(p.name) {
			return wire.Errorf(http.StatusBadRequest, "%s=%.40s is not a number in range", p.name, query.Get(p.name))
		}
	}
	run, view := numbers[0], frame.Range{From: uint32(numbers[1]), To: uint32(numbers[2])}

	overview := web.Overview{Status: k.judged()}
	overview.Status.Runs = firstPage(overview.Status.Runs)
	k.healthState.mu.Lock()
	overview.History = k.healthState.monitor.History(query.Get("history") == "long")
	k.healthState.mu.Unlock()
	if query.Has("run") {
		overview.Map = k.mapOf(run, view)
	} else if runs := overview.Status.Runs; len(runs) > 0 {
		overview.Map = k.mapOf(runs[0].Run, view)
	}
	return wire.WriteJSON(w, http.StatusOK, overview)
}

func (k *keeper) mapOf(run uint64, view frame.Range) *web.Map {
	var streams []web.Stream
	k.mu.Lock()
	record, _ := k.view.Run(run)
	for _, name := range k.rawSeries(run) {
		s := web.Stream{Name: name.Stream, Summary: k.view.Summary(name)}
		s.AtSite = [2]frame.Set{s.Here, s.There}
		if k.Self.Location != k.Config.Sites[0] {
			s.AtSite = [2]frame.Set{s.There, s.Here}
		}
		s.Done, s.Failed = k.promptResults(name)
		if !s.Lost.Empty() {
			s.Unsaved = k.view.Stream(name).Unsaved
		}
		streams = append(streams, s)
	}
	k.mu.Unlock()
	return web.NewMap(run, record, streams, view)
}
