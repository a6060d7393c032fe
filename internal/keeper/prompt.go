package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A prompt pass's program and parameters are written in two places. The ledger has those that it
// runs with, and decides every race. The run's record has those that were asked for, because a
// run can be opened while the ledger is out of reach. If the two come to differ, the pass stalls.

// promptOf is the prompt pass that a run's record asks for. That of a run that nobody has opened is the cluster file's.
func (k *keeper) promptOf(run uint64, record inventory.RunRecord) results.Pass {
	spec := client.PassSpec{Program: record.Program, Parameters: record.Parameters}
	if record.Opened == 0 {
		spec = k.Config.Passes[frame.Prompt].Fill(spec)
	} else if record.Keys != "" && len(record.Keys) <= maxKeys { // or else the pass is set aside
		_ = json.Unmarshal([]byte(record.Keys), &spec) // withPrompt wrote it
	}
	spec.Program = cmp.Or(spec.Program, frame.Prompt)
	return results.Pass{Run: run, Name: frame.Prompt, PassSpec: spec}
}

// withPrompt is a run's record that asks for a prompt pass.
func withPrompt(record inventory.RunRecord, spec client.PassSpec) inventory.RunRecord {
	record.Program, record.Parameters, record.Keys = spec.Program, spec.Parameters, otherKeys(spec)
	return record
}

// withTruePrompt is a run's record with the prompt pass that the run has, or else is about to get.
// Only a record of one opening, which the ledger confirmed, is sure to have that already.
func (k *keeper) withTruePrompt(ctx context.Context, run uint64, record inventory.RunRecord) (inventory.RunRecord, error) {
	if record.Opened != 0 && !record.Unconfirmed && !record.Disputed {
		return record, nil
	}
	if _, begun := k.resultDB.Pass(run, frame.Prompt); !begun {
		if err := k.resultDB.CatchUp(ctx); err != nil {
			return record, err
		}
	}
	asked := k.promptOf(run, record)
	switch running, begun := k.resultDB.Pass(run, frame.Prompt); {
	case begun && !sameSpec(running, asked):
		return withPrompt(record, running.PassSpec), nil
	case record.Opened == 0:
		return withPrompt(record, asked.PassSpec), nil
	}
	return record, nil
}

// otherKeys is a pass's keys but for its program and parameters, as JSON. It is empty if there are none.
func otherKeys(spec client.PassSpec) string {
	spec.Program, spec.Parameters = "", nil
	return strings.TrimPrefix(string(assert.Must(json.Marshal(spec))), "{}")
}

// beginPrompt begins the prompt pass of a run that is being opened. If the ledger
// does not answer, the pass begins later, from the run's record.
func (k *keeper) beginPrompt(ctx context.Context, wanted results.Pass) (confirmed bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timing.OpenConfirm)
	defer cancel()
	for {
		begun, _, err := k.begin(ctx, wanted)
		switch {
		case err == nil && !sameSpec(begun, wanted):
			return false, wire.Errorf(http.StatusConflict,
				"the prompt pass of run %d has already begun, with %s: process the run again under another name, with `butterfly reprocess`",
				wanted.Run, describe(begun))
		case err == nil:
			return true, nil
		case errors.Is(err, results.ErrForgotten):
			return false, wire.Errorf(http.StatusGone, "run %d was deleted", wanted.Run)
		case errors.Is(err, task.ErrTooCostly): // the ledger would never take it, so the run's record must not either
			return false, refusal(err)
		case !clock.Sleep(ctx, tick):
			k.Log.Warn("opening a run without the ledger", "run", wanted.Run, "error", err)
			return false, nil
		}
	}
}

func describe(p results.Pass) string {
	program := fmt.Sprintf("program %q", p.Program)
	if keys := otherKeys(p.PassSpec); keys != "" {
		program += fmt.Sprintf(", the keys %.200s", keys)
	}
	if len(p.Parameters) == 0 {
		return program + " and no parameters"
	}
	return fmt.Sprintf("%s and the parameters %.200s", program, fmt.Sprint(p.Parameters)[len("map"):])
}

// conflict says how a pass differs from what someone was told that it would be, or is empty.
func (k *keeper) conflict(run uint64, pass string, record inventory.RunRecord) string {
	running, begun := k.resultDB.Pass(run, pass)
	switch {
	case !begun || k.resultDB.Control(run, pass).AcceptConflict:
		return ""
	case record.Mixed:
		return fmt.Sprintf("the run began on empty disks and has different frames under one name, so any frame or result may be from an older run of this number: see `butterfly gaps %d`", run)
	case record.Reused:
		return fmt.Sprintf("the run was opened again after its end, or new frames were rejected because their names were taken, so its frames and results may be from an older run of this number: see `butterfly gaps %d`", run)
	case pass != frame.Prompt || record.Opened == 0:
		return ""
	}
	// This is asked at every frame, so the record's keys are decoded only if they look different.
	if running.Program != record.Program || !maps.Equal(running.Parameters, record.Parameters) || otherKeys(running.PassSpec) != record.Keys {
		if asked := k.promptOf(run, record); !sameSpec(running, asked) {
			return fmt.Sprintf("it began with %s, but the run was opened with %s", describe(running), describe(asked))
		}
	}
	if record.Disputed {
		return fmt.Sprintf("it began with %s, but the run was also opened otherwise, while the sites were apart", describe(running))
	}
	return ""
}

// findUrgent keeps the list of urgent runs up to date.
func (k *keeper) findUrgent(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		k.urgent.Store(new(dispatch.Urgent(k.promptProgress, k.Config.Deadline)))
	}
}

// promptProgress yields how far each run's prompt pass has got, the newest run first.
func (k *keeper) promptProgress(yield func(dispatch.Progress) bool) {
	k.mu.Lock()
	ids := k.view.NewestFirst(time.Now())
	k.mu.Unlock()
	for _, id := range ids {
		run, _ := k.summary(id)
		i := slices.IndexFunc(run.Passes, func(p client.Pass) bool { return p.Name == frame.Prompt })
		if i < 0 {
			continue // it has been deleted since
		}
		pass, period := run.Passes[i], cmp.Or(k.runRecord(id).Period, time.Second)
		if pass.Over() {
			pass.Done = pass.Due
		}
		span := k.plan(id, frame.Prompt).Spans(frame.SetOf(0)).Len()
		perTask := period.Seconds() * float64(span) / float64(max(len(k.groupsOf(id, frame.Prompt)), 1))
		timeOf := func(tasks int) time.Duration { // clipped, so that no sum of them overflows
			return time.Duration(min(float64(tasks)*perTask, 2*k.Config.Deadline.Seconds()) * float64(time.Second))
		}
		if !yield(dispatch.Progress{Run: id, Ended: run.Ended, Done: timeOf(pass.Done), Backlog: timeOf(pass.Due - pass.Done)}) {
			return
		}
	}
}
