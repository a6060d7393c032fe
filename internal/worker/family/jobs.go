package family

// jobs are the threads and processes that a resident program's present task has started. It takes Watched.
type jobs struct {
	present map[int]bool
	given   int // how many tasks it has had
}

// Jobs counts the threads and processes that the present task has started, and that have not ended.
func (f *Family) Jobs() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.present)
}
