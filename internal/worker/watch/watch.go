// Package watch has Linux tell the worker of the few system calls that decide whether an output can be trusted.
//
// A program's launcher installs a seccomp filter, which all its descendants inherit. A call that the filter names
// waits until the worker has taken note of it, and then goes on unchanged. So nothing is missed, however brief,
// and a program that makes no such call costs nothing. It finds accidents, and is no part of the sandbox.
package watch

import "syscall"

// A Kind is what a thread is about to do.
type Kind int

// The kinds. Those that have to do with a signal are told only for preempt.Signals.
const (
	Begins       Kind = iota + 1 // its C library is setting up a new program
	Waits                        // it may reap a child
	Catches                      // it installs a handler for Signal, or asks whether one has come
	Uncatches                    // preempt.Uncatch removes the handler for Signal that Go's runtime has installed
	Interrupts                   // it sends SIGINT
	Inspects                     // it asks what is at Path, and will not follow a link there
	Lists                        // it reads the directory at Path
	Writes                       // it opens Path for writing
	Unobservable                 // it cannot be told what: the thread hides its memory, or has 32-bit calls
)

// Extras are the kinds that are told only if they are asked for.
type Extras struct{ Lists, Writes bool }

// An Event is a system call that has yet to be carried out.
type Event struct {
	Kind   Kind
	Thread int
	Signal syscall.Signal
	Path   string // it leads through /proc, and so means to the worker what it means to the thread
}
