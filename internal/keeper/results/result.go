// Package results decides which result of each frame is the one that counts. It opens nothing and
// reads no clock: package resultdb does that, and lends it a Reader and an Archive to fetch old packs with.
//
// To commit results, a keeper appends them to their pass's log in the ledger (writer.go). A frame's
// result is the first that the log names for it, and any later one is ignored (pass.go). Every keeper
// follows the ledger into a mirror in its memory (mirror.go), and applies that rule to the same entries
// in the same order, so all name the same winners. That keeps promise 4's "exactly one".
//
// The log would grow for ever, so it is compacted: its results become packs, and the packs move to
// the stores (compaction.go, packset.go). The ledger also holds keepers' claims on frames (claims.go).
// A keeper refuses a ledger that lacks a write it has seen (marks.go), and keeps a backup in the stores
// (backup.go) from which a lost ledger is restored (restore.go). docs/formats.md has the keys.
package results

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

var (
	// ErrForgotten is returned for a run that was deleted. Trying again is useless.
	ErrForgotten = errors.New("the run was deleted")
	// ErrNoPass is returned for a commit in a pass that nobody has begun.
	ErrNoPass = errors.New("the pass has not begun")
	// ErrCursor is returned by List for a cursor that no listing gave.
	ErrCursor = errors.New("not a cursor of this pass's results")
	// ErrBackwards is returned while the ledger lacks something that this keeper has seen in it.
	ErrBackwards = errors.New("the ledger has gone backwards")
)

// A Result is the one committed outcome of a frame in a pass.
type Result struct {
	Key    frame.Key
	Failed bool
	Error  string // why it failed, or else the end of the program's standard error; a commit keeps the first 512 bytes
	// Suspect says that a failure may be the fault of the program or of one site, and so is to be tried again.
	Suspect bool

	// Attempt tells this try at the frame from every other. Short names keep the ledger small.
	Attempt, Site, Worker string
	// Serial is that of the oldest certificate of its node under which the worker had the attempt, or 0 if unknown.
	Serial int64
	// Place is when the ledger took the result. The mirror sets it.
	Place Place
	// ProgramID names the build of the program that made the result.
	ProgramID string

	// Scope says which inputs the attempt had.
	Scope work.Scope

	// Sum, Adler and Size describe the stored object: the output, and then any annex. Users are told of Output.
	// A failure has one only if its log was kept.
	Sum   frame.Sum
	Adler uint32
	Size  int64
	Annex *attachment.Layout

	Closed, Committed int64         // Unix milliseconds. Closed is zero if unknown. Commit fills in Committed if it is zero
	Work              time.Duration // kept to the millisecond
	Used              work.Usage    // as its worker says
	// Late says that a prompt result missed the deadline of that time. Commit fills it in with Committed.
	Late bool
}

// maxText bounds each of a result's strings.
const maxText = 512

// Same reports whether both are what one attempt made, whenever it was offered.
func (r Result) Same(o Result) bool {
	return r.Key == o.Key && r.Attempt == o.Attempt && r.Site == o.Site && r.Worker == o.Worker &&
		r.SameOutcome(o)
}

// SameOutcome reports whether both have failed, or have stored the very same bytes.
func (r Result) SameOutcome(o Result) bool {
	return r.Failed == o.Failed && (r.Failed || r.Sum == o.Sum)
}

// Object describes what is stored.
func (r Result) Object() frame.Copy {
	return frame.Copy{Key: r.Key, Sum: r.Sum, Adler: r.Adler, Size: r.Size}
}

// Output describes the bytes that a reader of the output gets.
func (r Result) Output() frame.Copy { return r.Annex.Output(r.Object()) }

// Layout is the zero one if there is no annex.
func (r Result) Layout() (l attachment.Layout) {
	if r.Annex != nil {
		l = *r.Annex
	}
	return l
}

// SameButForLog reports whether two successes have the same output and files, by their workers' word.
func (r Result) SameButForLog(o Result) bool {
	return r.Output().Sum == o.Output().Sum && r.Layout().IndexSum == o.Layout().IndexSum
}

func (r Result) check() error {
	if max(len(r.Attempt), len(r.Site), len(r.Worker), len(r.ProgramID)) > maxText {
		return fmt.Errorf("the result of %s has a name longer than %d bytes", r.Key, maxText)
	}
	return checkResultKey(r.Key)
}

func checkResultKey(k frame.Key) error {
	if k.Pass == "" || k.Stream == frame.PackStream {
		return fmt.Errorf("%s cannot have a result", k)
	}
	return k.Check()
}

// weight is more than the bytes that the result adds to a table.
func (r Result) weight() int {
	fixed := 99
	if r.Used != (work.Usage{}) {
		fixed += 20
	}
	if r.Annex != nil {
		fixed += 80
	}
	return fixed + len(r.Key.Stream) + len(r.Error) + len(r.Attempt) + len(r.Site) + len(r.Worker) + len(r.ProgramID) +
		len(r.Scope.Without) + len(r.Scope.Joined) + len(r.Scope.Instead) + len(r.Scope.Outside)
}

// A Pass is fixed when it begins; its Control is not.
type Pass = task.Pass

// An Archive keeps packs of results, and backups, in the stores. Packs' keys are in frame.PackStream.
// A ledger that has gone backwards uses a key again for other bytes, so both are kept.
type Archive interface {
	// Put returns nil only once the bytes are durable at both sites.
	Put(ctx context.Context, key frame.Key, data []byte) error
	// PutHere returns nil once a store has the bytes, of this site if one takes them. Repair makes the other copies.
	PutHere(ctx context.Context, key frame.Key, data []byte) error
	// HasHere reports whether a store of this site that is up has an object of that name.
	HasHere(key frame.Key) bool
	// Has is HasHere for both sites.
	Has(key frame.Key) bool
	// Purged reports whether the stores know a run to be purged.
	Purged(run uint64) bool
	// Expect says that the stores should have an object, since the ledger does not.
	Expect(key frame.Key)
	// PutBackup makes a backup durable, on two machines if two take it.
	PutBackup(ctx context.Context, b *Backup) error
	// Enlist gives marks to the stores that may have lost backups. If there are any, it calls marks after it has seen
	// them, and does nothing if that returns nil.
	Enlist(ctx context.Context, marks func() Marks)
	// Shown is the marks of the keepers' last backups, at the stores that answer promptly.
	// It names the other stores.
	Shown(ctx context.Context) (_ []Marks, silent []string)
	// Quorum is how many stores have each backup before what is in it is shown.
	Quorum() int
	// Get returns only bytes that have the sum.
	Get(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error)
	// Incarnation is that of the cluster to which the stores belong, once the keeper knows it.
	// It is given the ledger's, or 0.
	Incarnation(ofLedger uint64) (uint64, error)
	// Found stamps stores with a new cluster's incarnation, unless they have another.
	Found(ctx context.Context, incarnation uint64) error
}
