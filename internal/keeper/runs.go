package keeper

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/catalog"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// answers are a run's answers, kept until the view of it changes: 900 physicists ask the same thing.
type answers struct {
	version uint64
	run     *client.Run
}

// answersFor is a run's cached answers. The caller holds mu.
func (k *keeper) answersFor(run uint64) *answers {
	_, version := k.view.Run(run)
	a := k.answers[run]
	if a == nil || a.version != version {
		if a = (&answers{version: version}); version != 0 {
			k.answers[run] = a
		}
	}
	return a
}

func (k *keeper) runRecord(run uint64) catalog.RunRecord {
	k.mu.Lock()
	defer k.mu.Unlock()
	record, _ := k.view.Run(run)
	return record
}

func (k *keeper) openRun(w http.ResponseWriter, r *http.Request, t target) error {
	var spec client.RunSpec
	if err := wire.ReadJSON(r, &spec); err != nil {
		return err
	}
	period, err := time.ParseDuration(spec.Period)
	if err != nil || period <= 0 {
		return wire.Errorf(http.StatusBadRequest, `"period" must be a duration such as "1s", not %.40q`, spec.Period)
	}
	if err := checkParameters(spec.Parameters); err != nil {
		return err
	}
	record, status := k.runRecord(t.Run), http.StatusOK
	if record.Opened == 0 {
		record.Opened, record.Period, record.Parameters = clock.Now().UnixMilli(), period, spec.Parameters
		status = http.StatusCreated
	}
	if record.Period != period || !maps.Equal(record.Parameters, spec.Parameters) {
		return wire.Errorf(http.StatusConflict, "run %d was opened with another period or other parameters", t.Run)
	}
	return k.changeRun(w, r, t.Run, record, status)
}

func (k *keeper) endRun(w http.ResponseWriter, r *http.Request, t target) error {
	var end struct {
		Frames *uint32 `json:"frames"`
	}
	if err := wire.ReadJSON(r, &end); err != nil {
		return err
	}
	if end.Frames == nil {
		return wire.Errorf(http.StatusBadRequest, `say how many frames each stream has: {"frames": N}`)
	}
	record := k.runRecord(t.Run)
	if !record.Ended {
		record.Ended, record.Frames, record.Streams = true, *end.Frames, slices.Sorted(slices.Values(k.Config.Streams()))
	}
	if record.Frames != *end.Frames {
		return wire.Errorf(http.StatusConflict, "run %d has already ended, with %d frames", t.Run, record.Frames)
	}
	return k.changeRun(w, r, t.Run, record, http.StatusOK)
}

func (k *keeper) deleteRun(w http.ResponseWriter, r *http.Request, t target) error {
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	record := k.runRecord(t.Run)
	if record.Deleted == 0 {
		if !run.Settled {
			return wire.Errorf(http.StatusConflict, "run %d is open, or has frames that are neither saved nor lost", t.Run)
		}
		if i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return !p.Complete }); i >= 0 {
			return wire.Errorf(http.StatusConflict, "pass %s over run %d is not complete", run.Passes[i].Name, t.Run)
		}
		record.Deleted = clock.Now().UnixMilli()
		k.Log.Warn("deleting a run", "run", t.Run, "frames", run.Saved, "client", r.RemoteAddr)
	}
	return k.changeRun(w, r, t.Run, record, http.StatusOK)
}

func (k *keeper) changeRun(w http.ResponseWriter, r *http.Request, id uint64, record catalog.RunRecord, status int) error {
	if err := k.recordRun(r.Context(), id, record); err != nil {
		return err
	}
	run, err := k.summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, status, run)
}

// rawSeries lists a run's streams: until it has ended, all that the cluster has. The caller holds mu.
func (k *keeper) rawSeries(run uint64) []frame.Series {
	names := k.view.Series(run, "")
	if record, _ := k.view.Run(run); !record.Ended {
		for _, stream := range k.Config.Streams() {
			names = append(names, frame.Series{Run: run, Stream: stream})
		}
		slices.SortFunc(names, frame.Series.Compare)
	}
	return slices.Compact(names)
}

// wallTime turns one of this process's instants into a time for others to read. "Never" is 1970.
func wallTime(t time.Time) time.Time {
	if t.IsZero() {
		return time.Unix(0, 0).UTC()
	}
	return clock.Now().Add(-time.Since(t)).UTC().Truncate(time.Millisecond)
}

func milliTime(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func (k *keeper) getRun(w http.ResponseWriter, _ *http.Request, t target) error {
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

func (k *keeper) getRuns(w http.ResponseWriter, _ *http.Request, _ target) error {
	return wire.WriteJSON(w, http.StatusOK, k.summaries())
}

// summaries sums up every run, the newest first.
func (k *keeper) summaries() []client.Run {
	k.mu.Lock()
	ids := k.view.Runs()
	k.mu.Unlock()
	runs := []client.Run{}
	for _, id := range slices.Backward(ids) {
		if run, err := k.summary(id); err == nil {
			runs = append(runs, run)
		}
	}
	return runs
}

// summary sums up a run and its passes.
func (k *keeper) summary(id uint64) (client.Run, error) {
	k.mu.Lock()
	k.hearResults()
	a := k.answersFor(id)
	if a.version == 0 {
		k.mu.Unlock()
		return client.Run{}, wire.Errorf(http.StatusNotFound, "%s has not heard of run %d", k.Self.Location, id)
	}
	if a.run == nil {
		a.run = k.sumUp(id)
	}
	run := *a.run
	k.mu.Unlock()

	run.Passes = slices.Clone(run.Passes)
	for i, pass := range run.Passes {
		if !pass.Complete {
			run.Passes[i].Stalled = k.stalled(id, pass.Name)
		}
	}
	return run, nil
}

// sumUp counts a run's frames. The caller holds mu.
func (k *keeper) sumUp(id uint64) *client.Run {
	record, _ := k.view.Run(id)
	here, there := k.Self.Location, k.Config.OtherSite(k.Self.Location)
	run := &client.Run{
		Run: id, Opened: milliTime(record.Opened), Deleted: milliTime(record.Deleted), Ended: record.Ended, Settled: k.view.Settled(id),
		Owed: map[string]int{here: 0, there: 0}, OwedBytes: map[string]int64{here: 0, there: 0}, Passes: []client.Pass{},
	}
	if record.Period != 0 {
		run.Period = record.Period.String()
	}
	for _, name := range k.view.Series(id, "") {
		s := k.view.Summary(name)
		run.Known += int(s.Known)
		run.Saved += s.Saved.Len()
		run.Held += s.Held.Len()
		run.Buffered += s.Buffered.Len()
		run.Lost += s.Lost.Len()
		exists := k.view.Record(name).Seen.Minus(s.Lost)
		for site, has := range map[string]frame.Set{here: s.Here, there: s.There} {
			owed := exists.Minus(has).Len()
			run.Owed[site] += owed
			run.OwedBytes[site] += int64(owed) * s.MeanSize
		}
	}
	if record.Deleted == 0 {
		for _, pass := range k.passes(id) {
			run.Passes = append(run.Passes, k.progress(pass))
		}
	}
	return run
}
