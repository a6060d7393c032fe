package family

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/memory"
)

// peakEvery keeps a resident program's brief tasks from each paying for a look at /proc.
const peakEvery = 100 * time.Millisecond

// usage is what a family's processes have used.
type usage struct {
	living map[int]bool  // the processes, as far as the watch has told of them
	spent  time.Duration // by those that have ended
	taken  time.Duration // by TakeUsage
	peak   int64
	peaked time.Time // when that was last brought up to date
}

// cpuOf is the time of all of a process's threads, without its children's. It works until the process is reaped.
func cpuOf(pid int) time.Duration {
	const scheduled = 2 // CPUCLOCK_SCHED
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &used) // it may have gone
	return time.Duration(used.Nano())
}

// noteSpent is told of a thread that has ended, and is not yet reaped. The caller holds mu.
func (f *Family) noteSpent(thread int) {
	if f.living[thread] {
		f.spent += cpuOf(thread)
		delete(f.living, thread)
	}
}

// processes costs no look at /proc if the family is Watched. The caller holds mu.
func (f *Family) processes() []int {
	if !f.Watched {
		return f.members()
	}
	return slices.Collect(maps.Keys(f.living))
}

// TakeUsage gives the processor time since it was last called, and the peak of memory since the start.
func (f *Family) TakeUsage() (cpu time.Duration, peak int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	total, isDue := f.spent, time.Since(f.peaked) >= peakEvery
	for _, pid := range f.processes() {
		if total += cpuOf(pid); isDue {
			f.peak, f.peaked = max(f.peak, memory.Peak(pid)), time.Now()
		}
	}
	cpu = max(total-f.taken, 0).Round(time.Millisecond) // the rest is kept for the next task
	f.taken += cpu
	return cpu, f.peak
}

// MeasurePeak looks at what the processes hold together. Linux keeps a peak only for each by itself.
func (f *Family) MeasurePeak() {
	f.mu.Lock()
	pids, known := f.processes(), f.peak
	f.mu.Unlock()
	now := memory.Together(pids, known)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.peak = max(f.peak, now)
}
