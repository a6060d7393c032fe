package sched

// GrowStack gives a new goroutine a stack of 16 KiB at once, while there is next to nothing to copy. Left to itself
// the stack doubles three times, deep in calls, which took 8% of a store's time with small frames.
//
//go:noinline
func GrowStack() {
	if never {
		var room [9 << 10]byte
		use(room[:])
	}
}

// never keeps the compiler from leaving GrowStack's room out, and GrowStack from clearing it.
var never bool

//go:noinline
func use([]byte) {}
