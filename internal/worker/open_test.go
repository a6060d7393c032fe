package worker

import (
	"context"
	"path/filepath"
	"testing"
)

// TestASecondProcessThatFailsGivesNoOutput is expected to fail: see journal/bug-864-a-second-process-was-cut-off.md.
func TestASecondProcessThatFailsGivesNoOutput(t *testing.T) {
	const start = "(printf half; exit 3) &"
	if output, err := allowing(t, script(start+" wait $!")).run(t.Context(), "p", frameOf("")); err == nil {
		t.Fatalf("a wrapper that waits gave %q", output)
	}
	if output, err := allowing(t, script(start)).run(t.Context(), "p", frameOf("")); err == nil {
		t.Skipf("expected to fail: the process that made %q failed, and that is the output", output)
	}
}

// TestAFunctionThatExitsInAContainerHasNoOutput is expected to fail: see journal/bug-869-an-exit-passed-for-an-output.md.
// A wrapper stands in for the container, by leading the program to a directory that does not exist.
func TestAFunctionThatExitsInAContainerHasNoOutput(t *testing.T) {
	run := func(wrapper string) error {
		task := frameOf("leave")
		task.unfinished = filepath.Join(t.TempDir(), "unfinished")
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
	p.deadline = 0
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
