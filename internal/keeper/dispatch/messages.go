package dispatch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// MaxError bounds the text that explains a failure. It ends up in the ledger.
const MaxError = 512

// MaxProgramID bounds the ID of a program's build.
const MaxProgramID = 64

const (
	maxSlots      = 1 << 16
	maxReports    = 1 << 17 // a worker's slots, and the outputs that wait for a commit
	maxAttemptLen = 96
	maxPrograms   = 1 << 10
)

// A Lease lets one worker make one attempt at one frame.
type Lease struct {
	// Attempt is unique in the cluster, and begins with the worker's ID.
	Attempt string
	// Key has its Pass set.
	Key frame.Key
	// Canary says that the attempt tests the worker, not the frame. Its output is thrown away.
	Canary bool
	// MAC shows the site's other keepers that one of them granted all this, to this worker.
	MAC uint64
}

// mac authenticates a lease together with its worker. A guess can be tested only by asking a keeper, so 64 bits are enough.
func (l Lease) mac(key []byte, to WorkerID) uint64 {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%q %q %q %t", to, l.Attempt, l.Key, l.Canary)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// A State is how far an attempt has got.
type State uint8

// A worker reports all but the first and the last.
const (
	Granted  State = iota // the worker has not yet said that it has the lease
	Running               // fetching, processing or storing
	Finished              // the output is at one store
	Failed                // the program failed: the frame's fault, or the worker's
	Returned              // the surroundings failed, which says nothing of the frame
	Expired               // the worker went silent
)

func (s State) String() string {
	return [...]string{"running", "running", "finished", "failed", "returned", "expired"}[s]
}

// A Report is a worker's word on one of its leases.
type Report struct {
	_ struct{} `cbor:",toarray"`
	Lease
	State State
	Error string
	// ProgramID is the build that finished or failed.
	ProgramID string
	// Closed is when the frame closed, in Unix milliseconds, and Work how long the program took.
	Closed int64
	Work   time.Duration
	// Output is what a Finished attempt left at Store.
	Output *frame.Copy
	Store  string
}

// A Heartbeat is all that a worker holds, and Orders are all that should change
// about it. Neither depends on an earlier one, so any of them may be lost, and
// a keeper that has never heard of the worker needs no introduction.
type Heartbeat struct {
	// Seq rises with each heartbeat of one process.
	Seq uint64
	// Slots is zero when the worker is leaving.
	Slots int
	// Programs has the ID of each installed program's build, by the program's name.
	Programs map[string]string
	// Reports leaves out the leases that the worker hands back.
	Reports []Report
	// Moved says that another keeper now looks after the reported leases.
	Moved bool
}

// Orders answer a Heartbeat.
type Orders struct {
	Start []Lease
	// Drop names the reported attempts that the worker is to stop, or to forget.
	Drop []string
}

// Check refuses a heartbeat that no worker would send.
func (h Heartbeat) Check() error {
	if h.Slots < 0 || h.Slots > maxSlots || len(h.Reports) > maxReports {
		return fmt.Errorf("%d slots and %d reports are out of bounds", h.Slots, len(h.Reports))
	}
	if len(h.Programs) > maxPrograms {
		return fmt.Errorf("%d programs are too many", len(h.Programs))
	}
	for name, id := range h.Programs {
		if frame.CheckName(name) != nil || len(id) > MaxProgramID {
			return fmt.Errorf("program %.80q has an impossible name or ID", name)
		}
	}
	for _, r := range h.Reports {
		if err := r.check(); err != nil {
			return fmt.Errorf("attempt %.96q: %w", r.Attempt, err)
		}
	}
	return nil
}

func (r Report) check() error {
	switch {
	case r.State < Running || r.State > Returned:
		return errors.New("no such state")
	case len(r.Attempt) > maxAttemptLen || len(r.Error) > MaxError || len(r.ProgramID) > MaxProgramID || r.Work < 0:
		return errors.New("out of bounds")
	case r.Key.Pass == "" || r.Key.Stream == frame.PackStream:
		return errors.New("not an attempt at a frame")
	case r.State == Finished && !r.Canary && (r.Output == nil || r.Output.Key != r.Key):
		return errors.New("finished without its output")
	}
	return r.Key.Check()
}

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

// A PassID names one pass over one run.
type PassID struct {
	Run  uint64
	Name string
}

// Facts are what the stores and the ledger say of one series of outputs.
type Facts struct {
	// Program is empty if there is no such pass: not yet, or not any more.
	Program string
	// ProgramID is the only build of it whose results count. Any will do while it is empty.
	ProgramID string
	// Halted, if set, says why the pass is to have no attempts, such as "the pass is paused".
	Halted string
	// AcceptFailures says that failures are committed however many frames fail.
	AcceptFailures bool
	// Due is the frames that the pass covers and that this site can read now.
	Due frame.Set
	// Done is the frames with a result, of which the Failed are a part.
	Done, Failed frame.Set
	// Mine and Others are the frames claimed by this keeper and by any other.
	Mine, Others frame.Set
}

func (f Facts) active() bool { return f.Program != "" && f.Halted == "" }

// A Commit is a result to be put to the ledger. A Finished attempt's output must
// be on a second machine first. A Failed one stands for the frame's committed failure.
type Commit struct {
	Report
	Worker WorkerID
}

// An Outcome is what became of a Commit.
type Outcome uint8

const (
	// Decided: the frame has a result, this one or another.
	Decided Outcome = iota
	// Unsecured: the output could not be copied to a second machine. It may be gone.
	Unsecured
	// Undecided: the ledger did not answer.
	Undecided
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
