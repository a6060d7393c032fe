package worker

import (
	"cmp"
	"sync"
	"time"
)

// A running process is shown the changes to its program's dir before each task, and every lookEvery during one.
// An idle process costs nothing.

// freshness is what is kept for that.
type freshness struct {
	mu    sync.Mutex
	tasks int
	timer *time.Timer // nil unless it is running

	refreshing sync.Mutex
	ended      bool

	// Guarded by process.verdict.
	asOf   time.Time // it sees all that was in dir then
	open   []string  // the files that the process had open
	listed time.Time
}

// keepFresh lasts until a task's end is called.
func (p *process) keepFresh() (end func()) {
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
		f.refreshing.Lock()
		defer f.refreshing.Unlock()
		if !f.ended {
			_ = p.refresh() // a program that misses a file will say so
		}
		timer.Reset(lookEvery)
	}
}

// endFreshness keeps the timer from a workspace that may become another's.
func (p *process) endFreshness() {
	p.fresh.refreshing.Lock()
	defer p.fresh.refreshing.Unlock()
	p.fresh.ended = true
}

// refresh shows a running process what has changed in its program's dir.
func (p *process) refresh() error {
	if p.overlay != nil {
		return p.overlay.Forget()
	}
	return p.space.work.Refresh(time.Now().Add(-lookEvery / 2))
}

// outdatedFor is refresh, and reports whether the process still cannot see its program's dir as a task must.
func (p *process) outdatedFor(t *task) bool {
	dir, now := p.space.work, time.Now()
	given := cmp.Or(t.given, now)
	if p.fresh.asOf.After(given) {
		return false
	}
	if p.overlay != nil && (p.refresh() != nil || dir.HidesAChange(p.openInDir(), p.overlay.Upper)) {
		return true
	}
	if dir.Outdated(given) {
		return true
	}
	p.fresh.asOf = now
	return false
}

// openInDir may be lookEvery old, since it costs far more than a small task.
func (p *process) openInDir() []string {
	if f := &p.fresh; time.Since(f.listed) >= lookEvery {
		f.open, f.listed = p.space.work.InDir(p.family.OpenFiles()), time.Now()
	}
	return p.fresh.open
}
