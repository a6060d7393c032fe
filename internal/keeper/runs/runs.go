package runs

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/passes"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// OpenRun opens a run, and begins its prompt pass.
func (m *Manager) OpenRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	prompt, period, err := m.readOpening(w, r, t)
	if err != nil {
		return err
	}
	record, status := m.watch.BegunRecord(t.Run), http.StatusOK
	if record.Ended {
		return wire.Errorf(http.StatusConflict,
			"run %d has ended, with %d frames a stream: choose a new number, or reopen it if it was ended by mistake",
			t.Run, record.Frames)
	}
	if record.Opened == 0 {
		record.Sequence = m.watch.NextSequence() // a stray frame may have begun it long ago
		record.Opened, record.Period = clock.Now().UnixMilli(), period
		record = tasks.WithPrompt(record, prompt.PassSpec)
		status = http.StatusCreated
		if err := m.checkRoomToOpen(record); err != nil {
			return wire.Errorf(http.StatusConflict, "run %d was not opened, since %w", t.Run, err)
		}
	}
	if err := m.checkOpening(record, period, prompt); err != nil {
		return err
	}
	confirmed, err := m.passes.BeginPrompt(r.Context(), prompt)
	if err != nil {
		return err
	}
	if !confirmed {
		record.Unconfirmed = record.Unconfirmed || status == http.StatusCreated
		status = http.StatusAccepted
	}
	heardElsewhere, err := m.watch.SpreadRun(r.Context(), t.Run, record)
	if err != nil {
		return err
	}
	run, err := m.progress.Summary(t.Run)
	if err != nil {
		return err
	}
	// The other site begins the pass bare, unless the ledger or the run's record tells it otherwise.
	run.Unheard = !confirmed && !heardElsewhere &&
		!tasks.SameSpec(prompt, m.tasks.PromptOf(t.Run, inventory.RunRecord{}))
	if run.Unheard && !request.HeedsDoubt(r) {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", client.ErrUnheard)
	}
	return wire.WriteJSON(w, status, run)
}

func (m *Manager) checkRoomToOpen(record inventory.RunRecord) error {
	m.watch.Lock()
	defer m.watch.Unlock()
	return m.watch.View.CheckRoomToOpen(record)
}

// checkOpening refuses a run's record that is too long, or that is not what a request to open the run asks for.
func (m *Manager) checkOpening(record inventory.RunRecord, period time.Duration, prompt results.Pass) error {
	if len(record.Keys) > tasks.MaxKeys {
		return passes.Refusal(tasks.ErrLongKeys)
	}
	if opened := m.tasks.PromptOf(prompt.Run, record); record.Period != period || !tasks.SameSpec(opened, prompt) {
		return wire.Errorf(http.StatusConflict, "run %d was opened otherwise: with the period %s, %s", prompt.Run,
			record.Period, tasks.Describe(opened))
	}
	return nil
}

// readOpening reads and checks a request to open a run, and makes sure of the files that it names.
func (m *Manager) readOpening(
	w http.ResponseWriter, r *http.Request, t request.Target,
) (prompt results.Pass, _ time.Duration, _ error) {
	var spec client.RunSpec
	if err := wire.ReadJSON(r, &spec); err != nil {
		return prompt, 0, err
	}
	period, err := time.ParseDuration(spec.Period)
	if err != nil || period <= 0 {
		return prompt, 0, wire.Errorf(http.StatusBadRequest, `"period" must be a duration such as "1s", not %.40q`,
			spec.Period)
	}
	if err := m.passes.ResolveFiles(w, r, t.Run, spec.Files); err != nil {
		return prompt, 0, err
	}
	keys := client.PassSpec{
		Program: spec.Program, Parameters: spec.Parameters, Files: spec.Files, Groups: spec.Groups, Span: spec.Span,
		Input: spec.Input,
	}
	if !spec.Exact {
		keys = m.Config.Now().Passes[frame.Prompt].Fill(keys)
	}
	prompt, err = m.passes.ParsePass(request.Target{Run: t.Run, Pass: frame.Prompt}, keys)
	if err != nil {
		return prompt, 0, err
	}
	if err := m.passes.FixFilesFrom(r, &prompt, spec.FileSources); err != nil {
		return prompt, 0, err
	}
	return prompt, period, nil
}

func (m *Manager) changeRun(w http.ResponseWriter, r *http.Request, id uint64, record inventory.RunRecord) error {
	if err := m.watch.RecordRun(r.Context(), id, record); err != nil {
		return err
	}
	run, err := m.progress.Summary(id)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, run)
}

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
