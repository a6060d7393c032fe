package worker

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// Bug 3821. Any other process that started meanwhile would inherit it, and be killed with the program.
func TestTheWorkerNeverHasAProgramsTag(t *testing.T) {
	own := func() (limit unix.Rlimit) {
		assert.Must(0, unix.Getrlimit(unix.RLIMIT_LOCKS, &limit))
		return limit
	}
	p, before := evaluating(t, t.TempDir()), own()
	p.sandbox.Kind, p.sandbox.CanWatch = sandbox.None, false
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for range 20 {
			outputOf(t, p, ":")
		}
	}()
	differed := false
	for !done.Load() {
		differed = differed || own() != before
	}
	if differed {
		t.Error("its limit of locks changed")
	}
}
