package family

import "maps"

// jobs are the threads and processes of a resident program, by the task that started them. It takes Watched.
type jobs struct {
	present, earlier map[int]bool
	earlierEnded     bool
	resident         bool
}

// NextTask is called before a resident program is given one.
func (f *Family) NextTask() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.Copy(f.earlier, f.present)
	clear(f.present)
	f.earlierEnded, f.resident = false, true
}

// Jobs counts the threads and processes that the present task has started, and that have not ended.
// It also reports whether one that an earlier task left running has ended during this one.
func (f *Family) Jobs() (running int, earlierEnded bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.present), f.earlierEnded
}
