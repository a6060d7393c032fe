package resultdb

import (
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Spares lists those that a pass may have for its files.
func (db *DB) Spares(p results.Pass) []results.Spare {
	if len(p.Newest) == 0 {
		return nil
	}
	return db.Control(p.Run, frame.Prompt).SpareList()
}

// AsLeased is a pass with the files that its new attempts get.
func (db *DB) AsLeased(p results.Pass) results.Pass { return results.WithSpares(p, db.Spares(p)) }

// AsGiven is a pass with the files that one of its attempts got.
func (db *DB) AsGiven(p results.Pass, scope work.Scope) results.Pass {
	return results.AsGiven(p, db.Spares(p), scope)
}

// AsEverGiven lists a pass with each set of files that one of its attempts may have got.
func (db *DB) AsEverGiven(p results.Pass) []results.Pass {
	all, spares := []results.Pass{p}, db.Spares(p)
	for i := range spares {
		all = append(all, results.WithSpares(p, spares[:i+1]))
	}
	return all
}
