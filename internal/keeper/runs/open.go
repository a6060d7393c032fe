package runs

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/passes"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// An opening is a request to open a run, with the prompt pass that it asks for.
type opening struct {
	inventory.RunRequest
	prompt results.Pass
}

// OpenRun opens a run, and begins its prompt pass. Without the ledger it queues the opening, but one that asks for
// more than the defaults only if another location takes it first. Otherwise the other site would use the defaults.
func (m *Manager) OpenRun(w http.ResponseWriter, r *http.Request, t request.Target) error {
	o, err := m.readOpening(w, r, t)
	if err != nil {
		return err
	}
	// A pass cannot be taken back, so none begins for an opening that is sure to be refused.
	if _, err := m.open(m.watch.RunRecord(t.Run), o); err != nil {
		return err
	}
	var queued []inventory.RunRequest
	status, err := m.openInLedger(r.Context(), o)
	if errors.Is(err, watch.ErrUndecided) {
		status, queued = http.StatusAccepted, append(queued, o.RunRequest)
	} else if err != nil {
		return err
	}
	mustBeHeard := queued != nil && !m.isAssumed(o)
	if mustBeHeard && !m.watch.QueueElsewhere(r.Context(), t.Run, o.RunRequest) {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", client.ErrUnheard)
	}
	if inTwoLocations, err := m.watch.SpreadRun(r.Context(), t.Run, queued...); err != nil {
		return err
	} else if mustBeHeard && !inTwoLocations {
		return unconfirmed("opening", t.Run, watch.ErrUndecided)
	}
	run, err := m.progress.Summary(t.Run)
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, status, run)
}

// isAssumed reports whether an opening asks only for what a site assumes of a run that it never saw opened.
func (m *Manager) isAssumed(o opening) bool {
	bare := m.watch.Begin(inventory.RunRecord{})
	return o.Period == time.Second && slices.Equal(o.Streams, bare.Streams) &&
		tasks.SameSpec(o.prompt, m.tasks.PromptOf(o.prompt.Run, inventory.RunRecord{}))
}

// openInLedger begins the prompt pass, and then records the opening.
func (m *Manager) openInLedger(ctx context.Context, o opening) (status int, err error) {
	if begun, err := m.passes.BeginPrompt(ctx, o.prompt, o.Streams); err != nil {
		return 0, err
	} else if !begun {
		return 0, watch.ErrUndecided
	}
	status = http.StatusOK
	err = m.decide(ctx, o.prompt.Run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if record.Opened != 0 {
			return m.open(record, o)
		}
		status, o.Sequence = http.StatusCreated, m.watch.NextSequence() // the keeper has caught up by now
		opened, err := m.open(record, o)
		if err != nil {
			return opened, err
		}
		return m.watch.UnderLedgersMap(record, opened, o.RunRequest)
	})
	if err == nil {
		briefly, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
		defer cancel()
		m.passes.BeginIfCalibrated(briefly, o.prompt.Run, m.Config.Now().WaitForCalibration() > 0)
	}
	return status, err
}

// decide has the ledger carry out a command, if it can do so soon. A deleted run takes none.
func (m *Manager) decide(ctx context.Context, run uint64, step watch.RunStep) error {
	ctx, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
	defer cancel()
	return m.watch.DecideRun(ctx, run, func(record inventory.RunRecord) (inventory.RunRecord, error) {
		if record.Deleted() {
			return record, wire.Errorf(http.StatusGone, "run %d was deleted", run)
		}
		return step(record)
	})
}

// open is the record after an opening. A repeat changes nothing.
func (m *Manager) open(record inventory.RunRecord, o opening) (inventory.RunRecord, error) {
	run := o.prompt.Run
	switch {
	case record.Ended:
		return record, wire.Errorf(http.StatusConflict,
			"run %d has ended, with %d frames a stream: choose a new number, or reopen it if it was ended by mistake",
			run, record.Frames)
	case max(len(record.Keys), len(o.Keys)) > tasks.MaxKeys:
		return record, passes.Refusal(tasks.ErrLongKeys)
	case record.Opened != 0:
		return record, m.checkSameOpening(record, o)
	}
	record = m.watch.Begin(record).WithOpening(o.RunRequest)
	if err := watch.Read(m.watch, func(v *catalog.View) error { return v.CheckRoomToOpen(record) }); err != nil {
		return record, wire.Errorf(http.StatusConflict, "run %d was not opened, since %w", run, err)
	}
	return record, nil
}

func (m *Manager) checkSameOpening(record inventory.RunRecord, o opening) error {
	run := o.prompt.Run
	if opened := m.tasks.PromptOf(run, record); record.Period != o.Period || !tasks.SameSpec(opened, o.prompt) {
		return wire.Errorf(http.StatusConflict, "run %d was opened otherwise: with the period %s, %s", run,
			record.Period, tasks.Describe(opened))
	}
	// The cluster may have other streams by now.
	if !slices.Equal(patternsOf(record.Patterns), o.Patterns) && !slices.Equal(record.Streams, o.Streams) {
		return wire.Errorf(http.StatusConflict, "run %d was opened otherwise: with the streams %.200s", run,
			strings.Join(patternsOf(record.Patterns), ","))
	}
	return nil
}

// patternsOf puts the patterns that name a run's streams in order. None stands for all streams.
func patternsOf(given []string) []string {
	if len(given) == 0 {
		return []string{inventory.EveryStream}
	}
	return slices.Compact(slices.Sorted(slices.Values(given)))
}

// readOpening reads and checks a request to open a run.
func (m *Manager) readOpening(w http.ResponseWriter, r *http.Request, t request.Target) (o opening, err error) {
	var spec client.RunSpec
	if err := wire.ReadJSON(r, &spec); err != nil {
		return o, err
	}
	if err := m.watch.TakeLedgersMap(); err != nil {
		return o, err
	}
	config := m.Config.Now() // if a newer one comes meanwhile, the ledger will notice
	// A repeat has the first request's time, so that it is queued only once.
	asked := inventory.RunRecord{
		Opened:   cmp.Or(m.watch.RunRecord(t.Run).Opened, clock.Now().UnixMilli()),
		Sequence: m.watch.NextSequence(), Patterns: patternsOf(spec.Streams),
	}
	if asked.Period, err = time.ParseDuration(spec.Period); err != nil || asked.Period <= 0 {
		return o, wire.Errorf(http.StatusBadRequest, `"period" must be a duration such as "1s", not %.40q`, spec.Period)
	}
	if spec.Streams != nil && len(spec.Streams) == 0 {
		return o, wire.Errorf(http.StatusBadRequest, "streams: name at least one, or leave the key out for all")
	}
	if asked.Streams, err = task.MatchStreams(asked.Patterns, m.Config.Streams()); err != nil {
		return o, wire.Errorf(http.StatusBadRequest, "streams: %w", err)
	}
	o.prompt, err = m.readPrompt(w, r, t.Run, spec)
	o.RunRequest = tasks.WithPrompt(asked, o.prompt.PassSpec).OpeningRequest()
	if !spec.Exact {
		o.RunRequest = m.watch.UnderMap(o.RunRequest, config, promptKeys(spec))
	}
	return o, err
}

func promptKeys(spec client.RunSpec) client.PassSpec {
	return client.PassSpec{
		Program: spec.Program, Parameters: spec.Parameters, Files: spec.Files, Groups: spec.Groups, Span: spec.Span,
		Input: spec.Input,
	}
}

// readPrompt checks the prompt pass that an opening asks for, and makes sure of its files.
func (m *Manager) readPrompt(
	w http.ResponseWriter, r *http.Request, run uint64, spec client.RunSpec,
) (none results.Pass, _ error) {
	// Only a restore may name no program. For anybody else, it is a program that the cluster does not have.
	if spec.Program == client.NoProgram && spec.Exact || !m.tasks.HasPrompt(run, m.watch.RunRecord(run)) {
		return voidPrompt(run, spec)
	}
	if err := m.passes.ResolveFiles(w, r, run, spec.Files); err != nil {
		return none, err
	}
	keys := promptKeys(spec)
	if !spec.Exact {
		keys = m.Config.Now().Passes[frame.Prompt].Fill(keys)
	}
	// A group of streams that this run leaves out is no mistake: the cluster file has the same groups for every run.
	streams := inventory.Union(slices.Sorted(slices.Values(m.Config.Streams())), m.watch.StreamsOf(run))
	prompt, err := m.passes.ParsePass(request.Target{Run: run, Pass: frame.Prompt}, keys, streams)
	if err == nil {
		err = m.passes.FixFilesFrom(r, &prompt, spec.FileSources)
	}
	return prompt, err
}

// voidPrompt is readPrompt for a run that gets no prompt pass. Its parameters are kept, for its bundles.
func voidPrompt(run uint64, spec client.RunSpec) (results.Pass, error) {
	void := results.Pass{Run: run, Name: frame.Prompt}
	void.Program, void.Parameters = client.NoProgram, spec.Parameters
	keys := promptKeys(spec)
	asks := keys.Program != "" && !keys.Void() || keys.Gathers() || len(keys.Files) > 0
	if asks && !spec.Exact { // a restore repeats what the archived run had
		return void, wire.Errorf(http.StatusConflict, "run %d gets no prompt pass, because of `processing: false`: "+
			"open it with no program, files, groups or span, and process it with `butterfly reprocess`", run)
	}
	if err := cluster.CheckParameters(spec.Parameters); err != nil {
		return void, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	return void, nil
}
