package resultdb

import (
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Suspects says what has become of a series' suspect failures.
func (db *DB) Suspects(s frame.Series) results.Suspects {
	return read(db, func(c *results.Core) results.Suspects { return c.Suspects(s) })
}

// OwedByRedos is those of a series' tasks that a redo has taken up, and has no result for.
func (db *DB) OwedByRedos(s frame.Series, tasks frame.Set) frame.Set {
	return read(db, func(c *results.Core) frame.Set { return c.OwedByRedos(s, tasks) })
}
