package keeper

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A runSummary is what clients are told of a run. It is kept until the view of the run changes, since hundreds of them ask the same.
type runSummary struct {
	version uint64 // 0 once its passes have changed
	run     *client.Run
	began   time.Time
	next    time.Time // the next is not made before this; see summed
}

// slowSummary is the time from which making a run's summary is worth pacing.
const slowSummary = 20 * time.Millisecond

func (k *keeper) runRecord(run uint64) inventory.RunRecord {
	k.mu.Lock()
	defer k.mu.Unlock()
	record, _ := k.view.Run(run)
	return record
}

// begunRecord is runRecord for a request that may be the first news of its run.
func (k *keeper) begunRecord(run uint64) inventory.RunRecord {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.Begun(run, fromCensus(k, (*catalog.Census).Blind))
}

func (k *keeper) nextSequence() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.NextSequence()
}

// liveRun is the run that the detector is taking, or else took last.
func (k *keeper) liveRun() (run uint64, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.Live(time.Now())
}

// streamsOf lists a run's streams, whatever the cluster file says by now.
func (k *keeper) streamsOf(run uint64) []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.streams(run)
}

// streams is streamsOf for a caller that holds mu.
func (k *keeper) streams(run uint64) (streams []string) {
	for _, name := range k.rawSeries(run) {
		streams = append(streams, name.Stream)
	}
	return streams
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
	keys := client.PassSpec{Program: spec.Program, Parameters: spec.Parameters, Files: spec.Files, Groups: spec.Groups, Span: spec.Span, Input: spec.Input}
	if !spec.Exact {
		keys = k.Config.Passes[frame.Prompt].Fill(keys)
	}
	prompt, err := k.parsePass(target{Run: t.Run, Pass: frame.Prompt}, keys)
	if err != nil {
		return err
	}
	if err := k.fixFilesFrom(r, &prompt, spec.FileSources); err != nil {
		return err
	}
	record, status := k.begunRecord(t.Run), http.StatusOK
	if record.Ended {
		return wire.Errorf(http.StatusConflict, "run %d has ended, with %d frames a stream: choose a new number, or reopen it if it was ended by mistake", t.Run, record.Frames)
	}
	if record.Opened == 0 {
		record.Sequence = k.nextSequence() // a stray frame may have begun it long ago
		record.Opened, record.Period = clock.Now().UnixMilli(), period
		record = withPrompt(record, prompt.PassSpec)
		status = http.StatusCreated
	}
	if len(record.Keys) > maxKeys {
		return refusal(errLongKeys)
	}
	if opened := k.promptOf(t.Run, record); record.Period != period || !sameSpec(opened, prompt) {
		return wire.Errorf(http.StatusConflict, "run %d was opened otherwise: with the period %s, %s", t.Run, record.Period, describe(opened))
	}
	confirmed, err := k.beginPrompt(r.Context(), prompt)
	if err != nil {
		return err
	}
	if !confirmed {
		record.Unconfirmed = record.Unconfirmed || status == http.StatusCreated
		status = http.StatusAccepted
	}
	heardElsewhere, err := k.spreadRun(r.Context(), t.Run, record)
	if err != nil {
		return err
	}
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	// The other site begins the pass bare, unless the ledger or the run's record tells it otherwise.
	run.Unheard = !confirmed && !heardElsewhere && !sameSpec(prompt, k.promptOf(t.Run, inventory.RunRecord{}))
	if run.Unheard && !heedsDoubt(r) {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", client.ErrUnheard)
	}
	return wire.WriteJSON(w, status, run)
}

func (k *keeper) changeRun(w http.ResponseWriter, r *http.Request, id uint64, record inventory.RunRecord) error {
	if err := k.recordRun(r.Context(), id, record); err != nil {
		return err
	}
	run, err := k.summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

// rawSeries lists a run's streams: the cluster's, until the run has recorded its own. The caller holds mu.
func (k *keeper) rawSeries(run uint64) []frame.Series {
	names := k.view.Series(run, "")
	if record, _ := k.view.Run(run); len(record.Streams) == 0 {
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

func (k *keeper) getRun(w http.ResponseWriter, r *http.Request, t target) error {
	stale := !k.resultDB.Loaded() || k.resultDB.Problem() != nil
	run, err := k.summary(t.Run)
	if err != nil {
		return err
	}
	run.PassesStale = stale
	if withoutPasses(r) {
		run.Passes, run.PassesStale = []client.Pass{}, true
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

// getRuns lists the runs, the highest number first. It answers with one page of them, and
// links to the next: that of the numbers below `before`.
func (k *keeper) getRuns(w http.ResponseWriter, r *http.Request, _ target) error {
	k.mu.Lock()
	ids := k.view.Runs()
	k.mu.Unlock()
	if r.URL.Query().Has("before") {
		before, err := frame.ParseRun(r.URL.Query().Get("before"))
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "before: %w", err)
		}
		below, _ := slices.BinarySearch(ids, before)
		ids = ids[:below]
	}
	slices.Reverse(ids)
	runs := k.summariesOf(ids)
	if withoutPasses(r) {
		for i := range runs {
			runs[i].Passes, runs[i].PassesStale = []client.Pass{}, true
		}
	}
	page := firstPage(runs)
	if len(page) < len(ids) {
		w.Header().Set("Link", fmt.Sprintf(`</v1/runs?before=%d>; rel="next"`, page[len(page)-1].Run))
	}
	return wire.WriteJSON(w, http.StatusOK, page)
}

// firstPage is as many runs as fit one answer, and at least one if there are any.
func firstPage(runs []client.Run) []client.Run {
	room := inventory.PageBytes
	for i, run := range runs {
		if room <= 0 {
			return runs[:i]
		}
		text, _ := json.Marshal(run) // it is strings and numbers
		room -= len(text)
	}
	return runs
}

// summaries sums up every run that is not deleted, the newest first.
func (k *keeper) summaries() []client.Run {
	k.mu.Lock()
	ids := k.view.NewestFirst(time.Now())
	k.mu.Unlock()
	return k.summariesOf(ids)
}

func (k *keeper) summariesOf(ids []uint64) []client.Run {
	live, _ := k.liveRun()
	runs := []client.Run{}
	for _, id := range ids {
		if run, err := k.summary(id); err == nil {
			run.Live = id == live && run.Deleted.IsZero()
			runs = append(runs, run)
		}
	}
	return runs
}

// summary sums up a run and its passes.
func (k *keeper) summary(id uint64) (client.Run, error) {
	k.mu.Lock()
	summed := k.summed(id, k.sumUp)
	if summed == nil {
		k.mu.Unlock()
		return client.Run{}, k.unheardOf(id)
	}
	run := *summed
	record, _ := k.view.Run(id)
	if record.Deletion.InGrace {
		run.GraceSeconds = max(k.Config.DeleteGrace-k.graces[id].waited, choreEvery).Seconds()
		if !k.mayPurge(record.Deletion, k.resultDB.Guardians()) {
			run.Archive = "not checked as the keepers' files now demand, so the run's room is not freed until it is deleted again"
		}
	}
	k.mu.Unlock()

	run.Passes = slices.Clone(run.Passes)
	for i, pass := range run.Passes {
		run.Passes[i] = k.withWorkers(pass)
	}
	return run, nil
}

// summed is a summary that has all that the keeper knew when it was asked, or nil if there is no such run. The caller holds mu, which this may let go meanwhile.
//
// That of a live run with many passes is slow to make, and out of date at once. So making it takes about a quarter
// of the time at most, however many ask, and all who have waited get the same.
func (k *keeper) summed(id uint64, sumUp func(uint64) *client.Run) *client.Run {
	for asked := time.Now(); ; {
		k.hearResults()
		_, version := k.view.Run(id)
		last, now := k.runSummaries[id], time.Now()
		switch {
		case version == 0:
			return nil
		case last.version == version || last.began.After(asked):
			return last.run
		case now.Before(last.next):
			k.mu.Unlock()
			time.Sleep(last.next.Sub(now))
			k.mu.Lock()
			continue
		}
		made := runSummary{version: version, run: sumUp(id), began: now}
		if took := time.Since(now); took > slowSummary {
			made.next = time.Now().Add(min(3*took, time.Second))
		}
		k.runSummaries[id] = made
		return made.run
	}
}

// outdateSummary notes that a run's passes have changed, which the view's version does not show. The caller holds mu.
func (k *keeper) outdateSummary(run uint64) {
	if s, made := k.runSummaries[run]; made {
		s.version = 0
		k.runSummaries[run] = s
	}
}

// sumUp counts a run's frames. The caller holds mu.
func (k *keeper) sumUp(id uint64) *client.Run {
	record, _ := k.view.Run(id)
	here, there := k.Self.Location, k.Config.OtherSite(k.Self.Location)
	run := &client.Run{
		Run: id, Opened: milliTime(record.Opened), Ended: record.Ended, Frames: record.Frames, Settled: k.view.Settled(id),
		Owed: map[string]int{here: 0, there: 0}, OwedBytes: map[string]int64{here: 0, there: 0}, Passes: []client.Pass{},
	}
	if record.Deleted() {
		run.Deleted, run.Purged = milliTime(record.Deletion.At), record.Purged()
		run.Archive, run.LateFrames = record.Deletion.Archive, map[string]string{}
		for stream, frames := range k.view.Late(id) {
			run.Late, run.LateFrames[stream] = run.Late+frames.Len(), frames.String()
		}
	}
	if record.Period != 0 {
		run.Period = record.Period.String()
	}
	for _, name := range k.view.Series(id, "") {
		s := k.view.Summary(name)
		run.Known += int(s.Known)
		run.Saved += s.Saved.Minus(s.BeyondEnd).Len()
		run.Held += s.Held.Minus(s.BeyondEnd).Len()
		run.Buffered += s.Buffered.Minus(s.BeyondEnd).Len()
		run.Lost += s.Lost.Minus(s.BeyondEnd).Len()
		run.Destroyed += s.Lost.Intersect(k.view.Record(name).Saved).Len()
		run.BeyondEnd += s.BeyondEnd.Minus(s.Lost).Len()
		run.LostBeyondEnd += s.BeyondEnd.Intersect(s.Lost).Len()
		run.Rejected += s.Rejected.Len()
		exists := k.view.Record(name).Seen.Minus(s.Lost)
		for site, has := range map[string]frame.Set{here: s.Here, there: s.There} {
			owed := exists.Minus(has).Len()
			run.Owed[site] += owed
			run.OwedBytes[site] += int64(owed) * s.MeanSize
		}
	}
	if !record.Deleted() {
		for _, pass := range k.passes(id) {
			run.Passes = append(run.Passes, k.progress(pass))
		}
	}
	return run
}
