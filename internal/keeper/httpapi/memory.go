package httpapi

import (
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// What a reader's request reserves from the keeper's budget before it begins the work: see wire.Reserve.
const (
	// summaryMemory is for making an answer that sums up runs, passes or nodes. Once it is made, its own size counts
	// instead.
	summaryMemory = 4 << 20
	// pageMemory is for one pack of results.
	pageMemory = 3 << 20
	// entryMemory is for each member of a WebDAV collection.
	entryMemory = 256
	// inputMemory is for each input of a result that is being judged or described.
	inputMemory = 768
	// bundlesMemory is for the list of a run's bundles.
	bundlesMemory = 16 << 20
)

// summarising guards an answer whose size follows the cluster's, and is not known until it is made.
func summarising(answer request.Handler) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		if err := wire.Reserve(r.Context(), summaryMemory); err != nil {
			return err
		}
		return answer(w, r, t)
	}
}

// reserveForResult reserves what it takes to show a result, with the list of its inputs or without, besides so many
// bytes.
func (a *API) reserveForResult(ctx context.Context, r results.Result, listed bool, besides int64) error {
	plan, inputs := a.db.Plan(r.Key.Run, r.Key.Pass), int64(0)
	if plan.Input != "" && a.db.Plan(r.Key.Run, plan.Input).Gathers() {
		inputs = task.MaxInputs / 8 // the inputs of its inputs are judged too, and remembered
	}
	if plan.Gathers() && (listed || plan.Input != "") {
		for range plan.Inputs(r.Key, r.Scope) {
			inputs++
		}
	}
	return wire.Reserve(ctx, besides+inputs*inputMemory)
}
