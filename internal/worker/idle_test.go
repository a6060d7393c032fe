package worker

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/node"
)

func TestAWorkerLeavesWhenItIsIdleAndNotDuringALongTask(t *testing.T) {
	t.Parallel()
	spec, starts, open := gated(t)
	s, left := newSite(t, 1, 1, spec), make(chan error, 1)
	s.start(keeper0, s.keeper)
	s.emit(1)
	const limit = 3 * time.Second
	s.start(worker0, func(ctx context.Context, n *node.Node) error {
		n.Env.IdleExit = limit
		left <- Run(ctx, n)
		return nil
	})
	eventually(t, "the task has begun", func() bool { return starts() > 0 })
	select {
	case err := <-left:
		t.Fatalf("it left during a task: %v", err)
	case <-time.After(limit + 2*time.Second):
	}
	open()
	s.awaitResults()
	eventually(t, "the worker has left", func() bool { return len(left) > 0 })
	if err := <-left; !errors.Is(err, ErrIdle) {
		t.Errorf("it left with %v", err)
	}
}
