// Package watch has Linux tell the worker of the few events that decide whether a program's output can be trusted.
//
// The worker traces all of a program's processes, as a debugger would. They stop when they get a signal, start
// another, or make one of the calls that a seccomp filter names, and then go on unchanged. So nothing is missed,
// however brief, and a program that only computes, and reads and writes what it has open, costs nothing.
// It is no part of the sandbox.
package watch

import (
	"iter"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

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
	Uses                         // it is about to make some Use of Path
	Seeks                        // it moves about in the open file at Path
	Tells                        // it asks for its position in the open file at Path
	Truncates                    // it sets the size of the open file at Path
	Frees                        // it closes a file that has no name, or may be about to end
	Unobservable                 // it hides its memory, has 32-bit calls, or is a debugger itself
)

// A Use is what a thread does with a path. Those from Creates on are writes, and from Empties on may free room.
type Use int

// The uses.
const (
	Lists    Use = iota + 1 // it asks for its entries, having opened it before
	Examines                // it asks for its status, having opened it before
	Looks                   // it asks about it
	Enters                  // it makes it its working directory
	Reads                   // it opens or runs it
	Locks                   // it locks it, having opened it before
	Escapes                 // it may have any path used where the watch does not see that, as by a container
	Creates                 // it makes something there, if nothing is
	Links                   // that is a symbolic link
	Changes                 // it may write to it, or sets its mode or times
	Empties                 // it makes it an empty file, or renames another to it
	Removes                 // it removes it
	Moves                   // it renames it
)

// Extras say whether Seeks are told, and which Uses.
// With the Writes come the ways to the directories from which they may start:
// each change of the working directory, and each opening of a directory as such.
type Extras struct {
	Reads, Writes, Locks, Seeks bool
	// Tells adds to the Seeks those that only ask for a position.
	Tells bool
	// Input is set if standard input is a pipe that stands for a file. Seeks on it are told, and no read is short.
	Input *os.File
	// InputLeft gives the answer to a thread that asks how many bytes that has.
	InputLeft func() int64
	// Signals has those told that are read from a descriptor, for which every read must stop.
	Signals bool
}

// A Start is a directory from which relative paths lead.
type Start struct {
	Dir string
	// Open says that it is held by a descriptor, and not as a working directory.
	Open bool
}

// A Status has those parts of a file's that no call can set.
type Status struct {
	Device, Inode, Links uint64
	Size, Blocks         int64
	Changed              unix.Timespec
}

// An Entry is one of a directory's.
type Entry struct {
	Name  string
	Inode uint64
	Type  byte  // such as DT_REG
	Next  int64 // the position after it, which is never zero
}

// A Listing is a thread's request for the next entries of a directory.
type Listing struct {
	// Dir leads to the directory, even if that is renamed.
	Dir string
	// Position is zero at its beginning.
	Position int64
	// Rest may be given the entries from there on. That must then be done at every position.
	Rest atomic.Pointer[iter.Seq[Entry]]
}

// An Event is told while its thread waits.
type Event struct {
	Kind   Kind
	Thread int
	Signal syscall.Signal
	Path   string // it is absolute, and is not cleaned
	Use    Use
	// From is zero if the thread gave Path as it is, or started from a directory that it had opened like a file.
	From Start
	// Follows says that a link at the end of Path is followed.
	Follows bool
	// Second says that the call is to rename or link the last event's Path to this one.
	Second bool
	// Runs says that the thread runs Path, or asks whether it may.
	Runs bool
	// Amend is set if the thread asks for Path's status. Any function that is stored here changes the answer.
	Amend *atomic.Pointer[func(*Status)]
	// Pending is set if it only looks at Path, or reads it. If true is stored here, that lasts until the call ends.
	Pending *atomic.Bool
	// Listing is set if it Lists.
	Listing *Listing
	// FromEnd says that it Tells by going to the end.
	FromEnd bool
	// Position is set if it Tells. It is given any that is stored here.
	Position *atomic.Pointer[int64]
}
