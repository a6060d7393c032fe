package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A file that was an output is an input of each task of its pass, so no result of that pass is sounder than the file.
// Each run's calibration may rest on the last run's, and have thousands of inputs. So a keeper remembers what it has
// found of a file, for as long as none of the runs that it rests on has changed.

// A runVersion changes with a run's record, frames, passes and results.
type runVersion struct{ view, results uint64 }

// A fileSource is an output as a pass has taken it. The path alone may name other bytes after a restore.
type fileSource struct{ path, checksum string }

// A fileVerdict is the soundness of a fileSource. It is never changed.
type fileVerdict struct {
	soundness
	gone        bool   // its result is no longer known, as when its run has been purged
	replacement string // the path of the output that has taken its place, if it is not sound and one has
	restsOn     map[uint64]runVersion
}

// versionOf needs mu held.
func (k *keeper) versionOf(run uint64) runVersion {
	_, view := k.view.Run(run)
	return runVersion{view, k.resultChanges[run]}
}

// soundnessOfFiles is that of all of a pass's files together.
func (q *inquiry) soundnessOfFiles(ctx context.Context, p results.Pass) (soundness, error) {
	all := soundness{sound: true}
	for _, name := range slices.Sorted(maps.Keys(p.Files)) {
		v, err := q.verdictOn(ctx, fileSource{p.Files[name], p.FileChecksums[name]})
		if err != nil {
			return all, err
		}
		if v.gone && q.replacer(p, name) != nil {
			v.sound = false
		}
		if all.sound = all.sound && v.sound; len(v.above) > 0 {
			all.above = joinSets(all.above, v.above)
		}
	}
	return all, nil
}

// replacer finds a redo in a pass's family that was given other bytes in place of one of the pass's files, or is nil.
func (q *inquiry) replacer(p results.Pass, file string) *results.Pass {
	sum := p.FileChecksums[file]
	for _, redo := range familyOf(cmp.Or(p.Redoes, p.Name), q.passes) {
		if redo.Redoes != "" && redo.FileChecksums[file] != sum && q.planNow(redo.Redoes).FileChecksums[file] == sum {
			return &redo
		}
	}
	return nil
}

func (q *inquiry) verdictOn(ctx context.Context, file fileSource) (v fileVerdict, err error) {
	if v, known := q.files[file]; known {
		return v, nil
	}
	v, known := q.allFiles[file]
	if !known {
		if v, err = q.lastVerdictOn(ctx, file); err != nil {
			return v, err
		}
	}
	q.files[file], q.allFiles[file] = v, v
	for run, version := range v.restsOn {
		if other, seen := q.restsOn[run]; seen && other != version {
			version = runVersion{} // the run has changed meanwhile, so what rests on both is never current
		}
		q.restsOn[run] = version
	}
	return v, nil
}

// lastVerdictOn is the verdict that the keeper remembers, or else a new one.
func (q *inquiry) lastVerdictOn(ctx context.Context, file fileSource) (fileVerdict, error) {
	key, err := frame.ParsePath(file.path)
	if err != nil || key.Series().File() || slices.Contains(q.askedFor, file) { // restored runs could form a circle
		return fileVerdict{soundness: soundness{sound: true}}, nil //nolint:nilerr // the path was checked when its pass began
	}
	q.mu.Lock()
	q.hearResults()
	v, current := q.fileVerdicts[file]
	for run, version := range v.restsOn {
		current = current && version == q.versionOf(run)
	}
	version := q.versionOf(key.Run)
	q.mu.Unlock()
	if current {
		return v, nil
	}

	source := q.inquiry(key.Run)
	source.askedFor, source.allFiles, source.restsOn[key.Run] = append(slices.Clip(q.askedFor), file), q.allFiles, version
	if v, err = source.judgeFile(ctx, key, file.checksum); err != nil {
		return v, err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fileVerdicts[file] = v
	return v, nil
}

// judgeFile judges an output of the inquiry's run.
func (q *inquiry) judgeFile(ctx context.Context, public frame.Key, checksum string) (fileVerdict, error) {
	v := fileVerdict{soundness: soundness{sound: true}, gone: true, restsOn: q.restsOn}
	n, isTask := q.planNow(public.Pass).Task(public.N)
	if !isTask || q.record().Purged() {
		return v, nil
	}
	r, found, err := q.lookUp(ctx, public.Series().At(n))
	if err != nil || !found || r.Sum.String() != checksum {
		return v, err
	}
	v.gone = false
	if s, err := q.soundnessOf(ctx, r); err != nil || s.sound {
		return v, err
	}
	w, err := q.wholenessOf(ctx, r)
	if v.soundness = (soundness{above: w.next}); err != nil || len(w.next) > 0 {
		return v, err
	}
	redone, _, err := q.lookUp(ctx, r.Key.InPass(w.replacedIn))
	if !redone.Failed {
		v.sound, v.replacement = redone.Sum == r.Sum, public.InPass(w.replacedIn).String()
	}
	return v, err
}

// redoneFiles is the files for a redo that is about to begin: those of its pass, with replacements for the incomplete ones.
func (k *keeper) redoneFiles(ctx context.Context, p results.Pass) (map[string]string, error) {
	if len(p.Files) == 0 {
		return p.Files, nil
	}
	if err := k.resultDB.CatchUp(ctx); err != nil { // the file's redo may have just ended at another keeper
		return nil, err
	}
	if begun, known := k.resultDB.Pass(p.Run, p.Name); known && begun.Redoes == p.Redoes { // the request is being repeated
		return begun.Files, nil
	}
	q, files := k.inquiry(p.Run), maps.Clone(p.Files)
	for name := range p.Files {
		var err error
		if files[name], err = q.redoneFile(ctx, p, name); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// redoneFile is the path that a redo is to take for a file. Once the file's run is purged, only earlier redos know of a replacement.
func (q *inquiry) redoneFile(ctx context.Context, p results.Pass, name string) (string, error) {
	for range q.passes { // replacements could form a circle
		v, err := q.verdictOn(ctx, fileSource{p.Files[name], p.FileChecksums[name]})
		if err != nil || !v.sound && v.replacement != "" {
			return v.replacement, err
		}
		redo := q.replacer(p, name)
		if !v.gone || redo == nil {
			break
		}
		p = *redo
	}
	return p.Files[name], nil
}

// checkNoMarkRestsOn refuses to let a run go while nothing but that run shows that another's results are incomplete.
// A run in its grace counts, since it may come back.
func (k *keeper) checkNoMarkRestsOn(ctx context.Context, run uint64) error {
	for _, other := range k.resultDB.Runs() {
		if other == run || k.runRecord(other).Purged() {
			continue
		}
		q, first := k.inquiry(other), "first"
		if q.record().Deleted() {
			first = fmt.Sprintf("run %d is deleted, but can still be undeleted. Wait until it is purged, or undelete it and", other)
		}
		for _, p := range q.passes {
			if len(p.Files) == 0 {
				continue
			}
			advice := fmt.Sprintf("run the commands that `butterfly wait %d --pass %s` prints", other, p.Name)
			if k.resultDB.Control(other, p.Name).Cancelled { // its results stay, and other passes may have them as files
				if k.resultDB.Count(other, p.Name) == 0 {
					continue
				}
				advice = "redo that output and then this pass, which was cancelled but has results, or else force the deletion"
			}
			for _, name := range slices.Sorted(maps.Keys(p.Files)) {
				if key, _ := frame.ParsePath(p.Files[name]); key.Series().File() || key.Run != run || q.replacer(p, name) != nil {
					continue
				}
				if v, err := q.verdictOn(ctx, fileSource{p.Files[name], p.FileChecksums[name]}); err != nil {
					return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether %s is incomplete: %v", p.Files[name], err)
				} else if !v.sound {
					return wire.Errorf(http.StatusConflict, "pass %s of run %d was made with %s, which is incomplete, and would pass for whole without this run: "+
						"%s %s", p.Name, other, p.Files[name], first, advice)
				}
			}
		}
	}
	return nil
}

// checkMarkCanLast refuses a run's new pass an incomplete output of a run that is in its grace. That run is past checkNoMarkRestsOn, and its purge would take the mark away.
func (k *keeper) checkMarkCanLast(ctx context.Context, run uint64, file fileSource) error {
	key, _ := frame.ParsePath(file.path)
	if key.Series().File() || !k.resultDB.Deletions()[key.Run].InGrace {
		return nil
	}
	if v, err := k.inquiry(run).verdictOn(ctx, file); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether %s is incomplete: %v", key, err)
	} else if !v.sound {
		return wire.Errorf(http.StatusConflict, "%s is incomplete, and would pass for whole once run %d is purged: undelete that run first", key, key.Run)
	}
	return nil
}
