package keeper

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// describedAtOnce bounds the inputs of one result that a keeper is looking up.
const describedAtOnce = 16

// inputsOf lists what a result was made from, and the key under which the stores have each. No list
// is kept: it follows from the pass's definition, and from the result's note of what was missing.
func (k *keeper) inputsOf(ctx context.Context, r results.Result) (inputs []client.Input, keys []frame.Key) {
	redos := slices.DeleteFunc(slices.Clone(k.resultDB.Passes(r.Key.Run)), func(p results.Pass) bool { return p.Redoes == "" })
	for in := range k.plan(r.Key.Run, r.Key.Pass).Inputs(r.Key, r.Scope) {
		input := client.Input{Path: in.Key.Series().At(in.Frame).String(), Missing: in.Missing}
		if !in.Missing {
			input.Replacements = k.replacementsOf(ctx, in, redos)
		}
		inputs, keys = append(inputs, input), append(keys, in.Key)
	}
	return inputs, keys
}

// replacementsOf lists the outputs that a task may have been given in an input's place. It goes by the ledger,
// and not by what can be read now, since an output that was out of reach may have come back.
func (k *keeper) replacementsOf(ctx context.Context, in task.Input, redos []results.Pass) (paths []string) {
	for _, redo := range redosOf(in.Key.Pass, redos) {
		again := task.Input{Key: in.Key.InPass(redo.Name), Frame: in.Frame}
		if done, failed := k.resultDB.Done(again.Key.Series()); !done.Has(in.Key.N) || failed.Has(in.Key.N) {
			continue
		}
		if sum := k.checksumOf(ctx, in.Key); sum == "" || sum != k.checksumOf(ctx, again.Key) {
			paths = append(paths, again.Key.Series().At(in.Frame).String())
		}
		paths = append(paths, k.replacementsOf(ctx, again, redos)...)
	}
	return paths
}

// getResult answers with one result, its inputs, and their checksums.
func (k *keeper) getResult(w http.ResponseWriter, r *http.Request, key target) error {
	committed, found, err := k.resultAt(r.Context(), key)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot read the result of %s: %v", key, err)
	} else if !found {
		return wire.Errorf(http.StatusNotFound, "%s has no committed result", key)
	}
	listed := r.URL.Query().Get("inputs") != "false"
	if err := k.reserveForResult(r.Context(), committed, listed, 0); err != nil {
		return err
	}
	result, err := k.publicResult(r.Context(), committed)
	if err != nil {
		return err
	}
	var keys []frame.Key
	if listed {
		result.Inputs, keys = k.inputsOf(r.Context(), committed)
	}
	var lookups errgroup.Group
	lookups.SetLimit(describedAtOnce)
	for i, key := range keys {
		if !result.Inputs[i].Missing && r.Context().Err() == nil {
			lookups.Go(func() error { result.Inputs[i].Checksum = k.checksumOf(r.Context(), key); return nil })
		}
	}
	_ = lookups.Wait() // none fails
	return wire.WriteJSON(w, http.StatusOK, result)
}

// checksumOf is an output's checksum by the ledger, or a frame's by a store. It is empty if they do not answer.
func (k *keeper) checksumOf(ctx context.Context, key frame.Key) string {
	if !key.Series().Raw() {
		if r, found, _ := k.resultDB.Lookup(ctx, key); found {
			return r.Sum.String()
		}
		return ""
	}
	for _, site := range []string{k.Self.Location, k.Config.OtherSite(k.Self.Location)} {
		if copies, _ := k.find(ctx, protocol.StatRequest{Key: key}, k.holders(key, site)); len(copies) > 0 {
			return copies[0].Sum.String()
		}
	}
	return ""
}
