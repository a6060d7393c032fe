package worker

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A running process is shown the changes to its program's dir before each task, and an overlay also every
// lookEvery during one. An idle process costs nothing.

// freshness is what is kept for that.
type freshness struct {
	mu    sync.Mutex
	tasks int
	timer *time.Timer // nil unless it is running

	// Guarded by process.verdict.
	asOf   time.Time // it sees all that was in dir then
	open   []string  // the files that the process had open
	listed time.Time
}

// keepFresh lasts until a task's end is called.
func (p *process) keepFresh() (end func()) {
	if p.overlay == nil {
		return func() {}
	}
	f := &p.fresh
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tasks++; f.timer == nil {
		f.timer = time.AfterFunc(lookEvery, p.refreshIfBusy)
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.tasks--
	}
}

func (p *process) refreshIfBusy() {
	f := &p.fresh
	f.mu.Lock()
	timer, idle := f.timer, f.tasks == 0
	if idle {
		f.timer = nil
	}
	if f.mu.Unlock(); !idle {
		_ = p.overlay.Forget() // a program that misses a file will say so
		timer.Reset(lookEvery)
	}
}

// outdatedFor shows a process what has changed in its program's dir, and reports whether that falls short for a task.
func (p *process) outdatedFor(t *task) bool {
	now := time.Now()
	if p.fresh.asOf.After(cmp.Or(t.given, now)) {
		return false
	}
	if p.overlay != nil && p.overlay.Forget() != nil || p.view.Outdated(p.openFiles) {
		return true
	}
	p.fresh.asOf = now
	return false
}

// openFiles may be lookEvery old, since it costs far more than a small task.
func (p *process) openFiles() []string {
	if f := &p.fresh; time.Since(f.listed) >= lookEvery {
		f.open, f.listed = slices.Compact(p.family.OpenFiles()), time.Now()
	}
	return p.fresh.open
}
