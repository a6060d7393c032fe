package worker

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestAnOutputThatWasCutShortIsNoSuccess(t *testing.T) {
	spec := script("(echo half; sleep 3600) &")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if output, err := allowing(t, spec).run(ctx, "p", frameOf("")); err == nil {
		t.Errorf("a stopped attempt gave %q", output)
	}
	spec.Timeout = 300 * time.Millisecond
	if output, _, err := allowing(t, spec).runBuild(t.Context(), "p", "", frameOf("")); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("an attempt whose time ran out gave %q, %v", output, err)
	}
}

func TestAnOutputAtAPathIsReadOnlyOnceItIsClosed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says whether a file is being written")
	}
	task := frameOf("")
	task.dir = t.TempDir()
	spec := script("exec >$BUTTERFLY_OUTPUT 2>&1; printf half; (sleep 0.3; printf ' and half') &")
	if output, err := allowing(t, spec).run(t.Context(), "p", task); err != nil || string(output) != "half and half" {
		t.Errorf("got %q, %v", output, err)
	}
}
