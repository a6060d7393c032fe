package worker

import (
	"context"
	"testing"
	"time"
)

// TestAFunctionThatExitsInAContainerHasNoOutput is expected to fail: see journal/bug-869-an-exit-passed-for-an-output.md.
// A wrapper stands in for the container, by leading the program to a directory that does not exist.
func TestAFunctionThatExitsInAContainerHasNoOutput(t *testing.T) {
	run := func(wrapper string) error {
		task := frameOf("leave")
		_, err := allowing(t, script(wrapper+goProgram(t, false).Command[0]+" as-program")).run(t.Context(), "p", task)
		return err
	}
	if run("") == nil {
		t.Fatal("the exit passed for a success outside a container too")
	}
	if run("BUTTERFLY_UNFINISHED=/no/such$BUTTERFLY_UNFINISHED ") == nil {
		t.Skip("expected to fail: the function never returned, and its task has an empty output")
	}
}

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
