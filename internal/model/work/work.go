// Package work is what a keeper and a worker say to each other about attempts. A keeper
// grants Leases in its Orders, and the worker sends a Report on each with every Heartbeat.
package work

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// MaxError bounds the text that explains a failure. It ends up in the ledger.
const MaxError = 512

// MaxStderr bounds what is kept of a program's standard error when it succeeds. Every result may have it, so it is short.
const MaxStderr = 128

// ShortLog is the log of a success that has stored none, given the end of its standard error. So a line or two,
// which the result has anyway, cost nothing more.
func ShortLog(stderr string) string {
	if stderr == "" {
		return ""
	}
	return stderr + "\n"
}

// MaxProgramID bounds the ID of a program's build.
const MaxProgramID = 64

// MaxSlots bounds the slots of one worker process.
const MaxSlots = 1 << 16

// MaxKinds bounds the kinds of a worker's Amounts.
const MaxKinds = 64

const (
	maxReports    = 1 << 17 // a worker's slots, and the outputs that wait for a commit
	maxAttemptLen = 96
	maxPrograms   = 1 << 10
)

// A Lease lets one worker make one attempt at one task.
type Lease struct {
	// Attempt is unique in the cluster, and begins with the worker's ID.
	Attempt string
	// Key has its Pass set.
	Key frame.Key
	// Scope is set in a pass whose tasks gather inputs.
	Scope Scope `cbor:",omitzero"`
	// Canary says that the attempt tests the worker, not the frame. Its output is thrown away.
	Canary bool
	// Serial is that of the node's certificate under which the worker was given the lease.
	Serial int64 `cbor:",omitzero"`
	// MAC shows the site's other keepers that one of them granted all this, to this worker.
	MAC uint64
}

// A State is how far an attempt has got.
type State uint8

// A worker reports all but the first and the last.
const (
	Granted  State = iota // the worker has not yet said that it has the lease
	Running               // fetching, processing or storing
	Finished              // the output is at one store, or in the report
	Failed                // the program failed: the frame's fault, or the worker's
	Returned              // the surroundings failed, which says nothing of the frame
	Expired               // the worker went silent
)

func (s State) String() string {
	return [...]string{"running", "running", "finished", "failed", "returned", "expired"}[s]
}

// A Cause says why an attempt was Returned, or is still Running, where a keeper acts on that.
type Cause uint8

// Any other cause is zero.
const (
	NoRoom       Cause = iota + 1 // other things fill the worker's scratch disk, or the stores
	Signalled                     // the program got a signal that preemption sends
	LargeDir                      // the worker cannot give the program what it declares, which only a person can mend
	Transferring                  // its inputs or its output are on their way, so the time is not the program's
)

// A Report is a worker's word on one of its leases.
type Report struct {
	_ struct{} `cbor:",toarray"`
	Lease
	State State
	// Error is a summary, and perhaps more lines. Of a Finished attempt it is the end of standard error.
	Error string
	// ProgramID is the build that finished or failed.
	ProgramID string
	// Store, Sum and Size say where to look for a Finished attempt's output, or another's log.
	// The result describes it as the stores do, and no time comes from a worker.
	Store string
	Sum   frame.Sum
	Size  int64
	Cause Cause
	// Held says that a Running attempt has freed its slots, and only waits for timing.StopNotice to pass.
	Held bool
	// Annex is set if the attempt has a log or files.
	Annex *attachment.Layout
	// Used is set if the program has run.
	Used Usage
	// Output is that of a Finished attempt which names no Store. Its keeper stores it, together with others.
	Output []byte
}

// Carries reports whether the attempt's output is in the report itself.
func (r Report) Carries() bool { return r.State == Finished && r.Store == "" && !r.Canary }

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
	// Map is the serial of the newest cluster map whose programs it has read.
	Map int64 `cbor:",omitempty"`
	// Reports leaves out the leases that the worker hands back. It may leave out outputs that the keeper has heard.
	Reports []Report
	// Moved says that another keeper now looks after the reported leases.
	Moved bool
	// Machine is its host's name, if it knows that.
	Machine string `cbor:",omitempty"`
	// Has is all its memory and resources, whether or not they are in use.
	Has Amounts `cbor:",omitempty"`
	// Loading is the last run for which it was told to load a program. Loaded is the last for which it has done so,
	// or has given up.
	Loading, Loaded uint64 `cbor:",omitempty"`
}

// Orders answer a Heartbeat.
type Orders struct {
	Start []Lease
	// Drop names the reported attempts that the worker is to stop, or to forget.
	Drop []string
}

const maxMachine = 255

// Check refuses a heartbeat that no worker would send.
func (h Heartbeat) Check() error {
	if h.Slots < 0 || h.Slots > MaxSlots || len(h.Reports) > maxReports {
		return fmt.Errorf("%d slots and %d reports are out of bounds", h.Slots, len(h.Reports))
	}
	if len(h.Machine) > maxMachine {
		return errors.New("the machine's name is too long")
	}
	for kind, amount := range h.Has {
		if len(h.Has) > MaxKinds || len(kind) > maxMachine || amount < 0 {
			return errors.New("its resources are out of bounds")
		}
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
	case len(r.Attempt) > maxAttemptLen || len(r.Error) > MaxError || len(r.ProgramID) > MaxProgramID,
		max(r.Used.CPUMillis, r.Used.PeakKiB) > maxUsage:
		return errors.New("out of bounds")
	case r.State == Finished && len(r.Error) > MaxStderr:
		return errors.New("too much of standard error")
	case r.Annex.Check() != nil || (r.Store != "" || r.Carries()) && !r.Annex.Fits(r.Size):
		return attachment.ErrMalformed
	case r.Key.Pass == "" || r.Key.Stream == frame.PackStream:
		return errors.New("not an attempt at a frame")
	case r.State == Finished && !r.Canary && r.Sum == frame.Sum{}:
		return errors.New("finished without its output")
	}
	return cmp.Or(r.checkOutput(), r.Key.Check())
}

func (r Report) checkOutput() error {
	if len(r.Output) > 0 && !r.Carries() {
		return errors.New("only a finished attempt carries its output")
	}
	return nil
}
