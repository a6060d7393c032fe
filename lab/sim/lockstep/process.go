package lockstep

import "time"

// The edited runtime's functions. They are nil in a program that Build did not make.
var (
	run    func(seed uint64, f func())
	join   func(process uint16) (left uint16)
	stop   func(process uint16, forGood bool)
	resume func(process uint16)
)

// Run calls f in virtual time, which begins at midnight on 1 January 2000. From then on only
// one goroutine runs at a time, until it blocks, so those that never block need no locks.
// f must end the program, for the goroutines of a killed Process never return.
func Run(seed uint64, f func()) {
	if run == nil {
		panic("this program must be made by lockstep.Build")
	}
	run(seed, f)
}

// A Process is a goroutine, and all goroutines and timers that descend from it.
type Process uint16

// outside is the process of Run's function, which is never stopped.
const outside = 1

var last Process = outside

// Start runs f as a new process.
func Start(f func()) Process {
	last++
	defer join(join(uint16(last)))
	go f()
	return last
}

// After is time.AfterFunc for what happens outside the caller's process, and so goes on if that is stopped.
func After(d time.Duration, f func()) {
	defer join(join(outside))
	time.AfterFunc(d, f)
}

// Pause is SIGSTOP: none of the process's code runs, while its timers fall due and its messages arrive.
func (p Process) Pause() { stop(uint16(p), false) }

// Resume is SIGCONT. What became ready meanwhile runs in a random order.
func (p Process) Resume() { resume(uint16(p)) }

// Kill is SIGKILL: no more of the process's code runs, not even what it has deferred.
func (p Process) Kill() { stop(uint16(p), true) }
