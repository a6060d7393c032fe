package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// cores keeps to one play for each core, since plays that share a core spoil each other's caches.
var cores struct {
	queue sync.Mutex
	taken atomic.Int64
}

// takeCore waits for a core that has no play.
func takeCore() (release func()) {
	cores.queue.Lock()
	defer cores.queue.Unlock()
	// scripts/lanes changes our cores while we run. GOMAXPROCS would follow that, but package testing has fixed it.
	runtime.SetDefaultGOMAXPROCS()
	for cores.taken.Load() >= int64(runtime.GOMAXPROCS(0)) {
		time.Sleep(10 * time.Millisecond)
	}
	cores.taken.Add(1)
	return func() { cores.taken.Add(-1) }
}
