package worker

import (
	"context"
	"errors"
	"time"
)

// ErrIdle is what Run returns when it has had no task for node.Env.IdleExit.
var ErrIdle = errors.New("the worker has been idle for long enough")

// hasIdled is called between polls, which alone add and drop leases. It keeps the last time at which there was one.
func (w *worker) hasIdled(busy *time.Time) bool {
	limit := w.node.Env.IdleExit
	if limit == 0 {
		return false
	}
	if w.hasLeases() {
		*busy = time.Now()
	}
	return time.Since(*busy) >= limit
}

// whyLeft is for a worker that has said goodbye to its keeper.
func (w *worker) whyLeft(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	w.node.Log.Info("stopping, because there has been no task", "for", w.node.Env.IdleExit.String())
	return ErrIdle
}
