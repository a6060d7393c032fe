package lineage

import (
	"maps"
	"slices"
)

// Each calibration may rest on the one before, back through a year of runs. So a keeper remembers its verdicts on
// files. When a run changes, it checks that run's premises alone, and forgets nothing unless one has failed.

// A runMemory is what the remembered verdicts on one run's outputs rest on. The Judge's mu guards it.
type runMemory struct {
	run        uint64
	premises   premises
	dependents map[*runMemory]struct{}
	outdated   bool
}

// recall is the verdict that the keeper remembers, if that still stands.
func (j *Judge) recall(file FileSource) (_ fileVerdict, stands bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.review()
	v, known := j.fileVerdicts[file]
	return v, known && !v.memory.outdated
}

// review forgets the verdicts whose premises have failed. The caller holds mu.
func (j *Judge) review() {
	for _, run := range j.changedRuns.Take() {
		if m := j.memories[run]; m != nil && !j.hold(run, maps.Values(m.premises)) {
			j.outdate(m)
		}
	}
}

// outdate forgets a run's verdicts, and all that rest on them. The caller holds mu.
func (j *Judge) outdate(first *runMemory) {
	for due := []*runMemory{first}; len(due) > 0; due = due[1:] {
		if m := due[0]; !m.outdated {
			due = slices.AppendSeq(due, maps.Keys(m.dependents))
			delete(j.memories, m.run)
			*m = runMemory{outdated: true}
		}
	}
}

// remember keeps the verdict that an inquiry has reached on one of its run's outputs, and returns it as it is kept.
func (q *Inquiry) remember(file FileSource, v fileVerdict) fileVerdict {
	q.mu.Lock()
	defer q.mu.Unlock()
	v.memory = q.memoryFor(q.run, q.premises)
	for _, read := range q.Files {
		switch {
		case read.memory == nil:
		case read.memory.outdated:
			v.memory = read.memory
			return v
		default:
			read.memory.dependents[v.memory] = struct{}{}
		}
	}
	q.fileVerdicts[file] = v
	return v
}

// memoryFor adds premises to a run's memory, or begins a new one if they contradict it. The caller holds mu.
func (j *Judge) memoryFor(run uint64, more premises) *runMemory {
	for _, p := range more {
		if m := j.memories[run]; m != nil && !m.premises.add(p) {
			j.outdate(m)
		}
	}
	if j.memories[run] == nil {
		j.memories[run] = &runMemory{run: run, premises: more, dependents: map[*runMemory]struct{}{}}
	}
	j.changedRuns.Again(run) // it may have changed since they were noted
	return j.memories[run]
}
