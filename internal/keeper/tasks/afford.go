package tasks

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// A definition outlasts every restart, so nothing is recorded that a keeper cannot afford to read again. Package task
// weighs it. If an earlier build has recorded such a pass, it is set aside: it gets no tasks, says `stalled`, and can
// be cancelled, or deleted with its run.

// MaxKeys bounds the Keys of a run's record. It is above what groups and files can take, unless JSON has to escape
// their patterns.
const MaxKeys = 128 << 10

// ErrLongKeys refuses a prompt pass whose keys are longer than MaxKeys.
var ErrLongKeys = fmt.Errorf("%w: the keys of a prompt pass may take %d bytes", task.ErrTooCostly, MaxKeys)

// StreamCount is the number of streams by which a run's passes are weighed.
func (b *Board) StreamCount(run inventory.RunRecord) int {
	if len(run.Streams) == 0 {
		return b.watch.Placement().StreamCount()
	}
	return len(run.Streams)
}

// SetAside says why the keeper does no work on a pass, or is nil.
func (b *Board) SetAside(plan task.Plan, run inventory.RunRecord) error {
	if plan.Name == frame.Prompt && len(run.Keys) > MaxKeys {
		return ErrLongKeys
	}
	return plan.Unaffordable(b.StreamCount(run))
}
