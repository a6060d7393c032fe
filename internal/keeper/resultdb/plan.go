package resultdb

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// IsDiscarded reports whether a series is outputs that were given up.
func (db *DB) IsDiscarded(s frame.Series) bool {
	return s.Discardable() && db.Control(s.Run, s.Pass).Discarded
}

// ResultAt looks up the result of the task that has a public key.
func (db *DB) ResultAt(ctx context.Context, key frame.Key) (_ results.Result, committed bool, _ error) {
	if _, begun := db.Pass(key.Run, key.Pass); !begun { // it may have just begun at another keeper
		if err := db.CatchUp(ctx); err != nil {
			return results.Result{}, false, err
		}
	}
	n, ok := db.Plan(key.Run, key.Pass).Task(key.N)
	if !ok {
		return results.Result{}, false, nil
	}
	return db.LookupInLedger(ctx, key.Series().At(n))
}

// PublicKey is the key by which users know an output or a frame.
func (db *DB) PublicKey(key frame.Key) frame.Key {
	return key.Series().At(db.Plan(key.Run, key.Pass).First(key.N))
}

// PassesWithPrompt lists a run's passes. It has the prompt pass, begun or not, unless that is void.
func (db *DB) PassesWithPrompt(run uint64) []results.Pass {
	passes := db.Passes(run)
	if !slices.ContainsFunc(passes, func(p results.Pass) bool { return p.Name == frame.Prompt }) {
		passes = append([]results.Pass{{Run: run, Name: frame.Prompt}}, passes...)
	}
	return slices.DeleteFunc(slices.Clone(passes), results.Pass.Void)
}

// Package task decides what the tasks of a pass with groups, a span or an input are, and which are ready.
// This file tells it what the catalog and the ledger say of their inputs. A pass that has none of those
// keys needs nothing here: a frame that the site can read is a task that is ready.

// Plan is a pass's plan. One that has not begun is taken to have a task for each frame.
func (db *DB) Plan(run uint64, pass string) task.Plan {
	p, _ := db.Pass(run, pass)
	p.Run, p.Name = run, pass
	return db.PlanOf(p)
}

// PlanOf is the plan of a pass that need not have begun.
func (db *DB) PlanOf(p results.Pass) task.Plan {
	return task.NewPlan(p, func(name string) results.Pass {
		input, _ := db.Pass(p.Run, name)
		return input
	})
}

// Purged reports whether the ledger has purged a run. Its passes and results stay, for those that rest on them.
func (db *DB) Purged(run uint64) bool {
	return read(db, func(c *results.Core) bool { return c.Forgotten(run) })
}

// FileMadeOf finds the file that an output became when a pass named it. So its path goes on working after its
// run is deleted.
func (db *DB) FileMadeOf(output string) (_ frame.Key, named bool) {
	for _, run := range read(db, (*results.Core).RunsWithPurged) {
		for _, pass := range db.Passes(run) {
			for _, given := range db.AsEverGiven(pass) {
				for name, path := range given.Files {
					if path == output {
						return given.File(name), true
					}
				}
			}
		}
	}
	return frame.Key{}, false
}

// Rolling has those of a pass's files that follow another pass of its run, by name.
func (db *DB) Rolling(p results.Pass) map[string]task.Rolling {
	if !p.Rolls() {
		return nil
	}
	files := map[string]task.Rolling{}
	for name, n := range p.Newest {
		if n.Rolling {
			c := db.Control(p.Run, n.Pass)
			files[name] = task.NewRolling(p, name, db.Plan(p.Run, n.Pass), c.Validity).After(c.WithdrawnOutputs())
		}
	}
	return files
}
