package dispatch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A WorkerID names one worker process. Several may run under one node's name.
type WorkerID struct {
	Node, Process string
	// Job is set for a batch job that has a credential of its own.
	Job string
}

func (id WorkerID) String() string { return id.Name() + "/" + id.Process }

// Name is NODE or NODE/JOB: what results call the worker, and what can be revoked.
func (id WorkerID) Name() string {
	if id.Job == "" {
		return id.Node
	}
	return id.Node + "/" + id.Job
}

// mac authenticates a lease together with its worker. A guess can be tested only by asking a keeper, so 64 bits are enough.
func macOf(l work.Lease, key []byte, to WorkerID) uint64 {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%q %q %q %t %d %q", to, l.Attempt, l.Key, l.Canary, l.Scope.Length, l.Scope.Without)
	if l.Scope.Joined != "" || l.Scope.Instead != "" {
		fmt.Fprintf(mac, " %q %q", l.Scope.Joined, l.Scope.Instead)
	}
	if l.Scope.Skipped != "" {
		fmt.Fprintf(mac, " %q", l.Scope.Skipped)
	}
	if l.Scope.First != 0 || l.Scope.Outside != "" {
		fmt.Fprintf(mac, " %d %q", l.Scope.First, l.Scope.Outside)
	}
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// A PassID names one pass over one run.
type PassID struct {
	Run  uint64
	Name string
}

// Facts are what the stores and the ledger say of one series of outputs.
type Facts struct {
	// Program is empty if there is no such pass: not yet, or not any more.
	Program string
	// ProgramID is the only build of it whose results count. It is empty until one is named, or the pass has a result.
	ProgramID string
	// Owner is the identity whose share the pass uses. Those that every run gets have none, and share as one owner.
	Owner string
	// Halted, if set, says why the pass is to have no attempts, such as "the pass is paused".
	Halted string
	// AcceptFailures says that failures are committed however many frames fail.
	AcceptFailures bool
	// Due is the frames that the pass selects and that this site can read now.
	Due frame.Set
	// Scope is set if the pass's tasks gather inputs. It fixes those of an attempt at a task that is Due.
	Scope func(n uint32) work.Scope
	// Skipped is set if the pass has rolling files or spares. It gives that part of an attempt's Scope.
	Skipped func(n uint32) string
	// Coming is the frames that the pass selects, and that this site expects to have before the other does.
	Coming frame.Set
	// Done is the frames with a result, of which the Failed are a part.
	Done, Failed frame.Set
	// Suspect is the suspect failures that no redo has taken up. It is empty while the pass is Halted.
	Suspect frame.Set
	// Retries names the pass that this one redoes, if it was begun because of suspect failures.
	Retries string
	// Mine and Others are the frames claimed by this keeper and by any other.
	Mine, Others frame.Set
}

func (f Facts) active() bool { return f.Program != "" && f.Halted == "" }

// lease is the lease of a task, before it is named and signed.
func (f Facts) lease(key frame.Key) work.Lease {
	lease := work.Lease{Key: key}
	if f.Scope != nil {
		lease.Scope = f.Scope(key.N)
	}
	if f.Skipped != nil {
		lease.Scope.Skipped = f.Skipped(key.N)
	}
	return lease
}

// canary is the lease of a canary on one of some tasks, if any is Due. Each turn picks another.
func (f Facts) canary(id frame.Series, among frame.Set, turn uint64) (lease work.Lease, found bool) {
	if among = among.Intersect(f.Due); among.Empty() {
		return lease, false
	}
	lease = f.lease(id.At(scatter(among, turn)))
	lease.Canary = true
	return lease, true
}

func (f Facts) succeeded() frame.Set { return f.Done.Minus(f.Failed) }

// A Commit is a result to be put to the ledger. A Finished attempt's output must
// be on a second machine first. A Failed one stands for the frame's committed failure.
type Commit struct {
	work.Report
	Worker WorkerID
	// Work is for how long this keeper saw the attempt run.
	Work time.Duration
	// Connection is the one on which the worker was last heard, if known.
	Connection Connection
	// Suspect says that a failure may be the fault of the program or of this site; see suspect.go.
	Suspect bool
}

// An Outcome is what became of a Commit.
type Outcome uint8

const (
	// Decided: the frame has a result, this one or another.
	Decided Outcome = iota
	// NotCopied: the output could not be copied to a second machine. It may be gone.
	NotCopied
	// Undecided: the ledger did not answer.
	Undecided
	// ShutOut: the output's worker has been revoked.
	ShutOut
)

// Actions are the I/O that a Step asks for.
type Actions struct {
	// Claim is to be answered with Claimed.
	Claim   []frame.Key
	Unclaim []frame.Key
	// Each Commit is to be answered with Committed.
	Commit []Commit
	// Wake names the workers that have new Orders.
	Wake []WorkerID
}
