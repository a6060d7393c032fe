package lineage

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// sourceOf is an output of the inquiry's run, as a rolling file.
func (q *Inquiry) sourceOf(ctx context.Context, output frame.Key) (FileSource, error) {
	r, found, err := q.lookUp(ctx, output)
	if err == nil && !found {
		err = fmt.Errorf("this keeper has no result of its file %s", output)
	}
	path := output.Series().At(q.planNow(output.Pass).First(output.N)).String()
	return FileSource{path, r.Output().Sum.String()}, err
}

// soundnessWith is that of a pass's files as they were given, together with some outputs of each rolling one.
func (q *Inquiry) soundnessWith(
	ctx context.Context, given []results.Pass, outputs func(name string, file task.Rolling) []frame.Key,
) (soundness, error) {
	p := given[0]
	all, err := q.soundnessOfAll(ctx, given)
	if err != nil || !p.Rolls() {
		return all, err
	}
	rolling := q.db.Rolling(p)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		for _, output := range outputs(name, rolling[name]) {
			file, err := q.sourceOf(ctx, output)
			if err != nil {
				return all, err
			}
			v, err := q.VerdictOn(ctx, file)
			if err != nil {
				return all, err
			}
			all = all.with(v.soundness)
		}
	}
	return all, nil
}

// newestFiles names the outputs that a task was given for its pass's Newest.
func (q *Inquiry) newestFiles(ctx context.Context, plan task.Plan, r results.Result) (map[string]client.Input, error) {
	if len(plan.Newest) == 0 {
		return nil, nil
	}
	files, given := map[string]client.Input{}, q.db.AsGiven(plan.Pass, r.Scope)
	for name := range plan.Newest {
		if path, had := given.Files[name]; had {
			files[name] = client.Input{Path: path, Checksum: given.FileChecksums[name]}
		}
	}
	rolling := q.db.Rolling(plan.Pass)
	for _, name := range slices.Sorted(maps.Keys(rolling)) {
		for _, output := range rolling[name].GivenTo(plan.First(r.Key.N), r.Scope.SkippedOf(name)) {
			file, err := q.sourceOf(ctx, output)
			if err != nil {
				return nil, err
			}
			files[name] = client.Input{Path: file.Path, Checksum: file.Checksum}
		}
	}
	return files, nil
}

// Calibration is the output that a task offers as a file: its own, or its replacement. It has none if it has no result,
// has failed, has no frame beneath it, awaits a redo, or rests on two contents under one name.
func (q *Inquiry) Calibration(ctx context.Context, key frame.Key) (output frame.Key, ok bool, _ error) {
	r, found, err := q.lookUp(ctx, key)
	if err != nil || !found {
		return output, false, err
	}
	result, err := q.Public(ctx, r)
	if output = key; result.ReplacedIn != "" {
		output.Pass = result.ReplacedIn
	}
	if err != nil || result.Redo != "" || result.Conflict {
		return output, false, err
	}
	ok, err = q.restsOnAFrame(ctx, output)
	return output, ok, err
}

// restsOnAFrame reports whether any raw frame went into an output, directly or through other passes.
func (q *Inquiry) restsOnAFrame(ctx context.Context, output frame.Key) (bool, error) {
	r, found, err := q.lookUp(ctx, output)
	if err != nil || !found || r.Failed {
		return false, err
	}
	for in := range q.planNow(output.Pass).Inputs(r.Key, r.Scope) {
		if in.Missing {
			continue
		}
		if in.Read.Pass == "" || !q.planNow(in.Read.Pass).Gathers() {
			return true, nil
		}
		if rests, err := q.restsOnAFrame(ctx, in.Read); rests || err != nil {
			return rests, err
		}
	}
	return false, nil
}

// Stands reports whether a file is known to be sound, and is in no doubt.
func (q *Inquiry) Stands(ctx context.Context, file FileSource) (bool, error) {
	v, err := q.VerdictOn(ctx, file)
	return err == nil && v.stands(), err
}
