// Package trace has Linux tell the worker of the few events that decide whether a program's output can be trusted.
//
// The worker traces all of a program's processes, as a debugger would. They stop when they get a signal, start
// another, or make one of the calls that a seccomp filter names, and then go on unchanged. So nothing is missed,
// however brief, and a program that only computes, and reads and writes what it has open, costs nothing.
// It sees no path, changes no answer, and is no part of the sandbox.
package trace

import "syscall"

// A Kind is what a thread does.
type Kind int

// The kinds. Gets and Catches are told only for preempt.Signals, and Dies only for others.
const (
	Starts       Kind = iota + 1 // it has started a process, or become another program
	Appears                      // it is a new thread or process, which has yet to run
	Dies                         // Signal, which no other of the program's processes sent, has killed its process
	Ends                         // it has ended, and its parent does not know yet
	Gets                         // it gets Signal from one of the program's processes
	IsStopped                    // Signal comes from outside, and is of preemption or else deadly and caught
	Catches                      // it installs a handler for Signal (never SIGINT), or asks whether one has come
	Queues                       // it makes a descriptor from which to read signals of preemption
	Uncatches                    // preempt.Uncatch removes the handler for Signal that Go's runtime has installed
	Wakes                        // Signal has cut a call short. In a traced process, even an ignored one does
	Forwards                     // it passes pages on, perhaps those of its frame, without copying them
	Connects                     // it connects to another process, and not only to look up a user or to log
	Exits                        // it ends its process, with Status
	LosesReader                  // it has written to a pipe that nobody reads
	Seeks                        // it moves in Descriptor by or to Offset, or writes at Offset
	Unobservable                 // it hides its memory, has 32-bit calls, or is a debugger itself
)

// An Event is told while its thread waits.
type Event struct {
	Kind               Kind
	Thread             int
	Signal             syscall.Signal
	Status, Descriptor int
	Offset             int64
}

// Extra names the calls that are too common to stop at unless they matter.
type Extra struct {
	// Reads has signals told that are read from a descriptor, for which every read must stop.
	Reads bool
	// Seeks has those told. A filter cannot see where a descriptor leads, so it stops at all but standard input's.
	Seeks bool
}
