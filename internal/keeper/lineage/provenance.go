package lineage

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// InputsOf lists what a result was made from, and the key under which the stores have each. No list
// is kept: it follows from the pass's definition, and from the result's note of what was missing.
func (j *Judge) InputsOf(ctx context.Context, r results.Result) (inputs []client.Input, keys []frame.Key) {
	redos := slices.DeleteFunc(slices.Clone(j.db.Passes(r.Key.Run)), func(p results.Pass) bool {
		return p.Redoes == ""
	})
	for in := range j.db.Plan(r.Key.Run, r.Key.Pass).Inputs(r.Key, r.Scope) {
		input := client.Input{Path: in.Key.Series().At(in.Frame).String(), Missing: in.Missing}
		if !in.Missing {
			input.Replacements = j.replacementsOf(ctx, in, redos)
		}
		inputs, keys = append(inputs, input), append(keys, in.Key)
	}
	return inputs, keys
}

// replacementsOf lists the outputs that a task may have been given in an input's place. It goes by the ledger,
// and not by what can be read now, since an output that was out of reach may have come back.
func (j *Judge) replacementsOf(ctx context.Context, in task.Input, redos []results.Pass) (paths []string) {
	for _, redo := range RedosOf(in.Key.Pass, redos) {
		again := task.Input{Key: in.Key.InPass(redo.Name), Frame: in.Frame}
		if done, failed := j.db.Done(again.Key.Series()); !done.Has(in.Key.N) || failed.Has(in.Key.N) {
			continue
		}
		first, known, _ := j.db.Lookup(ctx, in.Key)
		if second, found, _ := j.db.Lookup(ctx, again.Key); !known || !found || !first.SameButForLog(second) {
			paths = append(paths, again.Key.Series().At(in.Frame).String())
		}
		paths = append(paths, j.replacementsOf(ctx, again, redos)...)
	}
	return paths
}

// ChecksumOf is an output's checksum by the ledger, or a frame's by a store. It is empty if they do not answer.
func (j *Judge) ChecksumOf(ctx context.Context, key frame.Key) string {
	if !key.Series().Raw() {
		if r, found, _ := j.db.Lookup(ctx, key); found {
			return r.Output().Sum.String()
		}
		return ""
	}
	for _, site := range []string{j.Self.Location, j.Config.OtherSite(j.Self.Location)} {
		if copies, _ := j.locator.Find(
			ctx,
			protocol.StatRequest{Key: key},
			j.watch.Holders(key, site),
		); len(
			copies,
		) > 0 {
			return copies[0].Checksum().String()
		}
	}
	return ""
}
