package tasks

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A prompt pass's program and parameters are written in two places. The ledger has those that it
// runs with, and decides every race. The run's record has those that were asked for, because a
// run can be opened while the ledger is out of reach. If the two come to differ, the pass stalls.

// PromptOf is the prompt pass that a run's record asks for. That of a run that nobody has opened is the cluster file's.
func (b *Board) PromptOf(run uint64, record inventory.RunRecord) results.Pass {
	spec := client.PassSpec{Program: record.Program, Parameters: record.Parameters}
	if record.Opened == 0 && !b.HasPrompt(run, record) {
		spec.Program = client.NoProgram
	} else if record.Opened == 0 {
		spec = b.Config.Now().Passes[frame.Prompt].Fill(spec)
	} else if record.Keys != "" && len(record.Keys) <= MaxKeys { // or else the pass is set aside
		_ = json.Unmarshal([]byte(record.Keys), &spec) // withPrompt wrote it
	}
	spec.Program = cmp.Or(spec.Program, frame.Prompt)
	return results.Pass{Run: run, Name: frame.Prompt, PassSpec: spec}
}

// HasPrompt reports whether a run has a prompt pass, or will get one. A void pass in the ledger records that it has
// none, so a later change of the cluster file's `processing` leaves the run as it is.
func (b *Board) HasPrompt(run uint64, record inventory.RunRecord) bool {
	if p, begun := b.db.Pass(run, frame.Prompt); begun {
		return !p.Void()
	}
	if record.Opened != 0 {
		return record.Program != client.NoProgram
	}
	return b.Config.Now().Processes()
}

// ExpectsResults reports whether a run has a prompt pass that is not cancelled.
func (b *Board) ExpectsResults(run uint64, record inventory.RunRecord) bool {
	return b.HasPrompt(run, record) && !b.db.Control(run, frame.Prompt).Cancelled
}

// WithPrompt is a run's record that asks for a prompt pass.
func WithPrompt(record inventory.RunRecord, spec client.PassSpec) inventory.RunRecord {
	record.Program, record.Parameters, record.Keys = spec.Program, spec.Parameters, otherKeys(spec)
	return record
}

// ErrUncalibrated says that a prompt pass's files have yet to be chosen.
var ErrUncalibrated = errors.New("its prompt pass is waiting for a calibration")

// WithTruePrompt is a run's record with the prompt pass that the run has, or else is about to get.
// Only a record of one opening, which the ledger confirmed, is sure to have that already.
func (b *Board) WithTruePrompt(
	ctx context.Context, run uint64, record inventory.RunRecord,
) (inventory.RunRecord, error) {
	asked := b.PromptOf(run, record)
	chosen := len(asked.Newest) > 0 // only the ledger has those files
	if record.Opened != 0 && !record.Unconfirmed && record.Stall == inventory.NoStall && !chosen {
		return record, nil
	}
	if _, begun := b.db.Pass(run, frame.Prompt); !begun {
		if err := b.db.CatchUp(ctx); err != nil {
			return record, err
		}
	}
	switch running, begun := b.db.Pass(run, frame.Prompt); {
	case begun && (chosen || !SameSpec(running, asked)):
		return WithPrompt(record, b.db.AsLeased(running).PassSpec), nil
	case chosen:
		return record, ErrUncalibrated
	case record.Opened == 0:
		return WithPrompt(record, asked.PassSpec), nil
	}
	return record, nil
}

// otherKeys is a pass's keys but for its program and parameters, as JSON. It is empty if there are none.
func otherKeys(spec client.PassSpec) string {
	spec.Program, spec.Parameters = "", nil
	return strings.TrimPrefix(string(assert.Must(json.Marshal(spec))), "{}")
}

// Describe puts a pass's definition into words.
func Describe(p results.Pass) string {
	program := fmt.Sprintf("program %q", p.Program)
	if keys := otherKeys(p.PassSpec); keys != "" {
		program += fmt.Sprintf(", the keys %.200s", keys)
	}
	if len(p.Parameters) == 0 {
		return program + " and no parameters"
	}
	return fmt.Sprintf("%s and the parameters %.200s", program, fmt.Sprint(p.Parameters)[len("map"):])
}

// Conflict says how a pass differs from what someone was told that it would be, or is empty.
func (b *Board) Conflict(run uint64, pass string, record inventory.RunRecord) string {
	running, begun := b.db.Pass(run, pass)
	switch {
	case !begun || b.db.Control(run, pass).AcceptConflict:
		return ""
	case record.Stall == inventory.NumberUsedAgain:
		return fmt.Sprintf(
			"the run was opened anew, or other frames were sent under names that were taken, so "+
				"its frames and results may be from an older run of this number: see `butterfly gaps %d`", run)
	case pass != frame.Prompt || record.Opened == 0:
		return ""
	}
	// This is asked at every frame, so the record's keys are decoded only if they look different.
	if running.Program != record.Program || !maps.Equal(running.Parameters, record.Parameters) ||
		otherKeys(running.AsAsked()) != record.Keys {
		if asked := b.PromptOf(run, record); !SameSpec(running, asked) {
			return fmt.Sprintf("it began with %s, but the run was opened with %s", Describe(running), Describe(asked))
		}
	}
	if record.Stall == inventory.OpenedTwice {
		return fmt.Sprintf("it began with %s, but the run was also opened otherwise, while the sites were apart, "+
			"or at a keeper whose cluster file had other defaults", Describe(running))
	}
	return ""
}

// SameSpec reports whether two passes have the same definition.
func SameSpec(a, b results.Pass) bool {
	return a.Program == b.Program && maps.Equal(a.Parameters, b.Parameters) &&
		otherKeys(a.AsAsked()) == otherKeys(b.AsAsked())
}
