package keeper

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// describedAtOnce bounds the inputs of one result that a keeper is looking up.
const describedAtOnce = 16

// inputsOf lists what a result was made from, and the key under which the stores have each. No list
// is kept: it follows from the pass's definition, and from the result's note of what was missing.
func (k *keeper) inputsOf(r results.Result) (inputs []client.Input, keys []frame.Key) {
	for in := range k.plan(r.Key.Run, r.Key.Pass).Inputs(r.Key, r.Scope) {
		inputs = append(inputs, client.Input{Path: in.Key.Series().At(in.Frame).String(), Missing: in.Missing})
		keys = append(keys, in.Key)
	}
	return inputs, keys
}

// getResult answers with one result, its inputs, and their checksums.
func (k *keeper) getResult(w http.ResponseWriter, r *http.Request, key target) error {
	committed, found, err := k.resultAt(r.Context(), key)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot read the result of %s: %v", key, err)
	} else if !found {
		return wire.Errorf(http.StatusNotFound, "%s has no committed result", key)
	}
	result, err := k.publicResult(r.Context(), committed)
	if err != nil {
		return err
	}
	var keys []frame.Key
	result.Inputs, keys = k.inputsOf(committed)
	var lookups errgroup.Group
	lookups.SetLimit(describedAtOnce)
	for i, key := range keys {
		if !result.Inputs[i].Missing {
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
