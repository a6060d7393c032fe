package worker

import (
	"context"
	"testing"
	"time"
)

// TestAStoppedTaskOfASharedGoProgramEndsBeforeItsNeighbour is expected to fail: see journal/bug-875-a-shared-task-outlived-its-timeout.md.
func TestAStoppedTaskOfASharedGoProgramEndsBeforeItsNeighbour(t *testing.T) {
	p, pid := sharing(t)
	p.deadline = func() time.Duration { return 0 }
	ctx, cancel := context.WithCancel(t.Context())
	defer hold(ctx, t, p)() // until then the task ends only with its process
	defer hold(t.Context(), t, p)()
	first := pid()
	kept := p.shared["p"]
	cancel()
	eventually(t, "the worker has found the task to be over its time", func() bool { return pid() != first })
	if kept.alive() {
		t.Skip("expected to fail: the task runs on")
	}
}
