package monitor

import (
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/web"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// GetOverview answers the dashboard. Its map is of the newest run unless `run`
// names another, and of the whole run unless `from` and `to` name a range.
func (mo *Monitor) GetOverview(w http.ResponseWriter, r *http.Request, _ request.Target) error {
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

	overview := web.Overview{Status: mo.judged(), Troubles: mo.troubles.forPage()}
	overview.Status.Runs = progress.FirstPage(overview.Status.Runs)
	mo.healthState.mu.Lock()
	overview.History = mo.healthState.monitor.History(query.Get("history") == "long")
	mo.healthState.mu.Unlock()
	ids := mo.watch.NewestFirst()
	overview.Runs = make([]string, len(ids))
	for i, id := range ids {
		overview.Runs[i] = strconv.FormatUint(id, 10)
	}
	chosen := ids[:min(len(ids), 1)]
	if query.Has("run") {
		chosen = []uint64{run}
	}
	for _, summary := range mo.progress.SummariesOf(chosen) {
		if overview.Run = &summary; summary.Deleted.IsZero() {
			overview.Map = mo.mapOf(summary.Run, view)
		}
	}
	return wire.WriteJSON(w, http.StatusOK, overview)
}

// GetFailures answers the dashboard with the tasks that a pass counts as failed or suspect.
func (mo *Monitor) GetFailures(w http.ResponseWriter, r *http.Request, t request.Target) error {
	if _, err := mo.progress.Pass(r.Context(), t); err != nil {
		return err
	}
	plan, record := mo.db.Plan(t.Run, t.Pass).WithStreams(mo.watch.StreamsOf(t.Run)), mo.watch.RunRecord(t.Run)
	owed := mo.watch.Snapshot(t.Run).Owed(t.Run)
	failures := web.Failures{Tasks: []web.Task{}}
	for _, group := range mo.tasks.GroupsOf(t.Run, t.Pass) {
		outputs := frame.Series{Run: t.Run, Pass: t.Pass, Stream: group}
		_, failed := mo.db.Done(outputs)
		if record.Ended { // a forced end leaves results beyond it, which are no part of the pass
			failed = failed.Intersect(plan.Tasks(group, owed))
		}
		failures.Add(group, failed.Minus(mo.db.Suspects(outputs).Recovered), plan.First)
	}
	return wire.WriteJSON(w, http.StatusOK, failures)
}

func (mo *Monitor) mapOf(run uint64, view frame.Range) *web.Map {
	var streams []web.Stream
	facts := mo.watch.Snapshot(run)
	record, _ := facts.Run(run)
	void, cancelled := !mo.tasks.HasPrompt(run, record), mo.db.Control(run, frame.Prompt).Cancelled
	for _, name := range facts.RawSeries(run) {
		s := web.Stream{Name: name.Stream, Summary: facts.Summary(name), Void: void, Cancelled: cancelled}
		s.AtSite = [2]frame.Set{s.KeptHere(), facts.NotOwedThere(name)}
		if mo.Self.Location != mo.Config.Sites[0] {
			s.AtSite = [2]frame.Set{facts.NotOwedThere(name), s.KeptHere()}
		}
		s.Done, s.Failed = mo.tasks.PromptResults(name)
		if !s.Lost.Empty() {
			s.Unsaved = facts.Stream(name).Unsaved
		}
		streams = append(streams, s)
	}
	return web.NewMap(run, record, streams, view)
}
