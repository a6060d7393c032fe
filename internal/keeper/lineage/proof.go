package lineage

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A proof says that a file stands for as long as some premises hold, and other runs' files keep their verdicts.
// Keepers leave proofs in the ledger. So one that has just started reads no pack of results to judge a chain of runs.
type proof struct {
	File     FileSource
	Premises []premise
	Foreign  []foreignFile
}

type foreignFile struct {
	File FileSource
	Gist string
}

// proofName names the memo of an output's proof. One that another run has as a file gets its own. Within a run, the
// outputs of a series share one, which is kept for the last of them.
func proofName(output frame.Key, own bool) string {
	if own {
		return "proof/" + output.String()
	}
	return "proof/" + output.Series().String()
}

// byProof gives the verdict on one of the run's outputs, if the ledger has a proof of it that still holds.
func (q *Inquiry) byProof(ctx context.Context, file FileSource) (_ fileVerdict, proven bool, _ error) {
	output, _ := file.output()
	for _, own := range []bool{true, false} {
		p, _ := resultdb.Memo[proof](q.db, proofName(output, own))
		if p.File != file || !q.hold(q.run, slices.Values(p.Premises)) {
			continue
		}
		for _, foreign := range p.Foreign {
			if v, err := q.VerdictOn(ctx, foreign.File); err != nil || v.gist() != foreign.Gist {
				return v, false, err
			}
		}
		for _, relied := range p.Premises {
			q.premises.add(relied)
		}
		return soundFile, true, nil
	}
	return fileVerdict{}, false, nil
}

// wantProof has a proof left in the ledger for a file that stands, which a run has read.
func (j *Judge) wantProof(file FileSource, reader uint64) {
	output, _ := file.output()
	name := proofName(output, output.Run != reader)
	j.mu.Lock()
	defer j.mu.Unlock()
	if !file.precedes(j.unproven[name]) {
		j.unproven[name] = file
	}
}

// precedes compares two outputs of one series.
func (f FileSource) precedes(other FileSource) bool {
	a, _ := f.output()
	b, _ := other.output()
	return a.N < b.N
}

// Prove judges the live run's files before anybody asks, and leaves proofs in the ledger, until ctx ends.
func (j *Judge) Prove(ctx context.Context) {
	for clock.Tick(ctx, watch.ChoreEvery) {
		if j.watch.UpToDate(ctx, watch.Heard(watch.OnResults)) != nil {
			continue
		}
		run, _ := j.watch.LiveRun()
		prompt, _ := j.db.Pass(run, frame.Prompt)
		_, err := j.Inquire(run).SoundnessOfFiles(ctx, prompt)
		if cmp.Or(j.leaveProofs(ctx), err) != nil {
			clock.Sleep(ctx, timing.LedgerSession)
		}
	}
}

// leaveProofs writes the proofs that are wanted, unless the ledger has as good a one.
func (j *Judge) leaveProofs(ctx context.Context) error {
	j.mu.Lock()
	wanted := maps.Clone(j.unproven)
	j.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if p, stands := j.proofOf(wanted[name]); stands && j.improves(name, p) {
			if err := j.db.SetMemo(ctx, name, p); err != nil {
				return err
			}
		}
		j.mu.Lock()
		if j.unproven[name] == wanted[name] {
			delete(j.unproven, name)
		}
		j.mu.Unlock()
	}
	return nil
}

// improves reports whether a proof is to replace what the ledger has under a name.
func (j *Judge) improves(name string, p proof) bool {
	stored, _ := resultdb.Memo[proof](j.db, name)
	if stored.File != p.File {
		return !p.File.precedes(stored.File)
	}
	output, _ := p.File.output()
	return !slices.Equal(stored.Foreign, p.Foreign) || !j.hold(output.Run, slices.Values(stored.Premises))
}

// proofOf makes a proof from what the keeper remembers.
func (j *Judge) proofOf(file FileSource) (p proof, stands bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.review()
	v := j.fileVerdicts[file]
	if !v.stands() || v.memory.outdated {
		return p, false
	}
	p = proof{File: file, Premises: slices.SortedFunc(maps.Values(v.memory.premises), func(a, b premise) int {
		x, y := a.Question, b.Question
		return cmp.Or(cmp.Compare(x.Topic, y.Topic), cmp.Compare(x.Pass, y.Pass), cmp.Compare(x.Stream, y.Stream))
	})}
	for foreign, gist := range v.foreign {
		p.Foreign = append(p.Foreign, foreignFile{foreign, gist})
	}
	slices.SortFunc(p.Foreign, func(a, b foreignFile) int { return cmp.Compare(a.File.Path, b.File.Path) })
	return p, true
}
