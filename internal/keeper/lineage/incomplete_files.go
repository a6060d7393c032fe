package lineage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A FileSource is an output as a pass has taken it. The path alone may name other bytes after a restore.
type FileSource struct{ Path, Checksum string }

// output is the public key of a file that was an output, and not an upload.
func (f FileSource) output() (_ frame.Key, isOutput bool) {
	key, err := frame.ParsePath(f.Path)
	return key, err == nil && !key.Series().File()
}

// A fileVerdict is the soundness of a fileSource. It is never changed.
type fileVerdict struct {
	soundness
	Gone        bool   // its result is not known: the ledger lost it, or an earlier release purged its run
	replacement string // the path of the output that has taken its place, if it is not sound and one has
	incurable   bool   // it is not sound, and will get no replacement: its redo has failed, or cannot be made
	doubts      []Doubt

	foreign map[FileSource]string // see foreignFiles
	memory  *runMemory            // it is nil for a file that is no output
}

var soundFile = fileVerdict{soundness: soundness{Sound: true}}

// stands reports whether the file is known to be sound, and is in no doubt.
func (v fileVerdict) stands() bool { return v.Sound && !v.Gone && len(v.doubts) == 0 }

// gist is all of a verdict that decides whether what is made with the file stands.
func (v fileVerdict) gist() string {
	facts := []any{v.Sound, v.Gone}
	for _, d := range v.doubts {
		facts = append(facts, d.ID)
	}
	return fmt.Sprint(facts)
}

// SoundnessOfFiles is that of all the files together that any of a pass's attempts may have had.
func (q *Inquiry) SoundnessOfFiles(ctx context.Context, p results.Pass) (soundness, error) {
	return q.soundnessOfAll(ctx, q.db.AsEverGiven(p))
}

func (q *Inquiry) soundnessOfAll(ctx context.Context, given []results.Pass) (soundness, error) {
	all := soundness{Sound: true}
	for _, p := range given {
		s, err := q.soundnessOfGiven(ctx, p)
		if all = all.with(s); err != nil {
			return all, err
		}
	}
	return all, nil
}

func (q *Inquiry) soundnessOfGiven(ctx context.Context, p results.Pass) (soundness, error) {
	all := soundness{Sound: true}
	for _, name := range slices.Sorted(maps.Keys(p.Files)) {
		v, err := q.VerdictOn(ctx, FileSource{p.Files[name], p.FileChecksums[name]})
		if err != nil {
			return all, err
		}
		if v.Gone && q.replacer(p, name) != nil {
			v.Sound = false
		}
		all = all.with(v.soundness)
	}
	return all, nil
}

// replacer finds a redo in a pass's family that was given other bytes in place of one of the pass's files, or is nil.
func (q *Inquiry) replacer(p results.Pass, file string) *results.Pass {
	sum := p.FileChecksums[file]
	for _, redo := range familyOf(cmp.Or(p.Redoes, p.Name), q.passes) {
		had := func(given results.Pass) bool { return given.FileChecksums[file] == sum }
		if redo.Redoes != "" && !had(redo) && slices.ContainsFunc(q.db.AsEverGiven(q.planNow(redo.Redoes).Pass), had) {
			return &redo
		}
	}
	return nil
}

// IncurableFiles names those of a pass's files that are incomplete for good. A redo must be given others.
func (q *Inquiry) IncurableFiles(ctx context.Context, p results.Pass) (names []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(p.Files)) {
		v, err := q.VerdictOn(ctx, FileSource{p.Files[name], p.FileChecksums[name]})
		if err != nil {
			return nil, err
		}
		if v.incurable {
			names = append(names, name)
		}
	}
	return names, nil
}

// VerdictOn judges a file.
func (q *Inquiry) VerdictOn(ctx context.Context, file FileSource) (v fileVerdict, err error) {
	if v, known := q.Files[file]; known {
		return v, nil
	}
	if _, isOutput := file.output(); !isOutput {
		return soundFile, nil
	}
	v, known := q.recall(file)
	switch {
	case known:
	case q.walk != nil:
		v, err = q.walk.judge(ctx, file)
	default:
		v, err = q.walkFrom(ctx, file)
	}
	if err != nil {
		return v, err
	}
	if q.Files[file] = v; v.stands() {
		q.wantProof(file, q.run)
	}
	return v, nil
}

// judgeFile judges an output of the inquiry's run.
func (q *Inquiry) judgeFile(ctx context.Context, public frame.Key, checksum string) (fileVerdict, error) {
	v := fileVerdict{soundness: soundness{Sound: true}, Gone: true}
	n, isTask := q.planNow(public.Pass).Task(public.N)
	if !isTask {
		return v, nil
	}
	r, found, err := q.lookUp(ctx, public.Series().At(n))
	if err != nil || !found || r.Output().Sum.String() != checksum {
		return v, err
	}
	v.Gone = false
	if v.doubts, err = q.doubts(ctx, r.Key.Pass, q.touchedByConflict(r.Key)); err != nil {
		return v, err
	}
	if s, err := q.soundnessOf(ctx, r); err != nil || s.Sound {
		return v, err
	}
	if public.N >= q.owed()("").End() { // the run has no such task to redo
		q.relyOn(question{Topic: aboutEnd})
		v.Sound, v.incurable = false, true
		return v, nil
	}
	w, err := q.wholenessOf(ctx, r)
	if err == nil && q.waitsForCancelled(w.next) {
		v.Sound, v.incurable = false, true
		return v, nil
	}
	if v.soundness = (soundness{above: w.next}); err != nil || len(w.next) > 0 {
		return v, err
	}
	redone, _, err := q.lookUp(ctx, r.Key.InPass(w.replacedIn))
	if v.incurable = redone.Failed; !redone.Failed {
		v.Sound, v.replacement = redone.Output().Sum == r.Output().Sum, public.InPass(w.replacedIn).String()
	}
	return v, err
}

// RedoneFiles is the files for a redo that is about to begin: those of its pass, with replacements for the incomplete
// ones.
func (j *Judge) RedoneFiles(ctx context.Context, p results.Pass) (map[string]string, error) {
	if len(p.Files) == 0 {
		return p.Files, nil
	}
	if err := j.db.CatchUp(ctx); err != nil { // the file's redo may have just ended at another keeper
		return nil, err
	}
	if begun, known := j.db.Pass(p.Run, p.Name); known && begun.Redoes == p.Redoes { // the request is being repeated
		return maps.Clone(begun.Files), nil
	}
	p = j.db.AsLeased(p)
	q, files := j.Inquire(p.Run), maps.Clone(p.Files)
	for name := range p.Files {
		var err error
		if files[name], err = q.redoneFile(ctx, p, name); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// redoneFile is the path that a redo is to take for a file. If the file's result is Gone, only earlier redos know of a
// replacement.
func (q *Inquiry) redoneFile(ctx context.Context, p results.Pass, name string) (string, error) {
	for range q.passes { // replacements could form a circle
		v, err := q.VerdictOn(ctx, FileSource{p.Files[name], p.FileChecksums[name]})
		if err != nil || !v.Sound && v.replacement != "" {
			return v.replacement, err
		}
		redo := q.replacer(p, name)
		if !v.Gone || redo == nil {
			break
		}
		p = *redo
	}
	return p.Files[name], nil
}

// CheckNoMarkRestsOn refuses to let a run go while another's results wait for a redo of one of its outputs.
// A run in its grace counts, since it may come back.
func (j *Judge) CheckNoMarkRestsOn(ctx context.Context, run uint64) error {
	for _, other := range j.db.Runs() {
		if other == run || j.watch.RunRecord(other).Purged() {
			continue
		}
		q, first := j.Inquire(other), "first"
		if q.record().Deleted() {
			first = fmt.Sprintf(
				"run %d is deleted, but can still be undeleted. Wait until it is purged, or undelete it and", other)
		}
		for _, p := range q.passesAsEverGiven() {
			if len(p.Files) == 0 {
				continue
			}
			advice := fmt.Sprintf("run the commands that `butterfly wait %d --pass %s` prints", other, p.Name)
			if j.db.Control(other, p.Name).Cancelled { // its results stay, and other passes may have them as files
				if j.db.Count(other, p.Name) == 0 {
					continue
				}
				advice = "redo that output and then this pass, which was cancelled but has results, " +
					"or else force the deletion"
			}
			for _, name := range slices.Sorted(maps.Keys(p.Files)) {
				if key, _ := frame.ParsePath(p.Files[name]); key.Series().File() || key.Run != run ||
					q.replacer(p, name) != nil {
					continue
				}
				if v, err := q.VerdictOn(ctx, FileSource{p.Files[name], p.FileChecksums[name]}); err != nil {
					return wire.Errorf(http.StatusServiceUnavailable, "cannot tell whether %s is incomplete: %v",
						p.Files[name], err)
				} else if !v.Sound {
					return wire.Errorf(http.StatusConflict,
						"pass %s of run %d was made with %s, which is incomplete, and could never be redone "+
							"without this run: %s %s", p.Name, other, p.Files[name], first, advice)
				}
			}
		}
	}
	return nil
}

func (q *Inquiry) passesAsEverGiven() (given []results.Pass) {
	for _, p := range q.passes {
		given = append(given, q.db.AsEverGiven(p)...)
	}
	return given
}
