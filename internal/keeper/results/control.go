package results

import (
	"errors"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

var (
	// ErrPaused and ErrCancelled are returned for a commit in a pass that takes no results.
	ErrPaused    = errors.New("the pass is paused")
	ErrCancelled = errors.New("the pass was cancelled")
	// ErrOtherBuild is returned for a result from another build than the one that its pass keeps to.
	ErrOtherBuild = errors.New("the pass keeps to another build of its program")
)

// A Control is the part of a pass that may change after it has begun. It is one key
// in the ledger, and every commit is conditional on that key's revision. So once a
// change has been made, no keeper can commit against it, however far behind it is.
type Control struct {
	Paused bool `cbor:"1,keyasint,omitempty"`
	// Cancelled is never taken back.
	Cancelled bool `cbor:"2,keyasint,omitempty"`
	// ProgramID is the only build whose results the pass takes. While it is
	// empty, keepers lease frames to the commonest build, and the next commit sets it.
	ProgramID string `cbor:"3,keyasint,omitempty"`
	// AcceptFailures has failures committed however many frames fail.
	AcceptFailures bool `cbor:"4,keyasint,omitempty"`
	// AcceptConflict lets a prompt pass go on although its run was opened with
	// another program or other parameters.
	AcceptConflict bool `cbor:"5,keyasint,omitempty"`
	// Discarded says that the pass's outputs were given up, to get their room back. Such a pass is also Cancelled.
	Discarded bool `cbor:"6,keyasint,omitempty"`
	// Validity is set if a file of the prompt pass follows this pass.
	Validity task.Validity `cbor:"30,keyasint,omitzero"`
	// Withdrawn is the set, as text, of the outputs that Validity took and that were then waited for in vain.
	// Reinstated is those of them that have since come back.
	Withdrawn  string `cbor:"31,keyasint,omitempty"`
	Reinstated string `cbor:"32,keyasint,omitempty"`
	// Spares is a prompt pass's list of those, a line each. It only grows.
	Spares string `cbor:"33,keyasint,omitempty"`
	// Commands counts the commands that were carried out, so that one which arrives late can be told from a new one.
	Commands uint64 `cbor:"7,keyasint,omitempty"`
	// Switched says that a command has chosen the build.
	// Overruled says that such a command has undone an earlier one, or an acceptance of failures.
	Switched  bool `cbor:"8,keyasint,omitempty"`
	Overruled bool `cbor:"9,keyasint,omitempty"`
	// AcceptedDoubts has the DoubtIDs that a person has accepted for the pass, each followed by a space.
	AcceptedDoubts string `cbor:"15,keyasint,omitempty"`
	// Opening rises while a request that would begin this prompt pass waits for its files. The run is then being
	// opened, so the wait for that starts again.
	Opening uint64 `cbor:"16,keyasint,omitempty"`
}

// WithdrawnOutputs is those that have ever been withdrawn, and those that still are.
func (c Control) WithdrawnOutputs() (ever, now frame.Set) {
	ever, _ = frame.ParseSet(c.Withdrawn) // a keeper wrote both
	back, _ := frame.ParseSet(c.Reinstated)
	return ever, ever.Minus(back)
}

// Withdraw has an output serve no more tasks as their rolling file.
func (c *Control) Withdraw(output uint32) {
	ever, now := c.WithdrawnOutputs()
	c.Withdrawn, c.Reinstated = ever.With(output).String(), ever.Minus(now).Without(output).String()
}

// Reinstate undoes Withdraw.
func (c *Control) Reinstate(outputs frame.Set) {
	ever, now := c.WithdrawnOutputs()
	c.Reinstated = ever.Minus(now.Minus(outputs)).String()
}

// A DoubtID names one reason why results may be wrong. All are of one length.
type DoubtID string

// Accepts reports whether a doubt has been accepted.
func (c Control) Accepts(id DoubtID) bool { return strings.Contains(c.AcceptedDoubts, string(id)) }

// Accept notes that a doubt has been accepted.
func (c *Control) Accept(id DoubtID) {
	if !c.Accepts(id) {
		c.AcceptedDoubts += string(id) + " "
	}
}

// Halted says why the pass takes no results at all, or is nil.
func (c Control) Halted() error {
	switch {
	case c.Cancelled:
		return ErrCancelled
	case c.Paused:
		return ErrPaused
	}
	return nil
}

// refuses says why the pass would not take a result now, or is nil.
func (c Control) refuses(r *Result) error {
	if c.ProgramID != "" && c.ProgramID != r.ProgramID {
		return ErrOtherBuild
	}
	return c.Halted()
}

// A storedControl is a Control and the revision that wrote it, which is 0 if none has.
type storedControl struct {
	Control
	revision int64
}

// Control is a pass's Control. A prompt pass can have one before it has begun.
func (c *Core) Control(run uint64, pass string) Control {
	return c.controls[passID{run, pass}].Control
}

// Discarded lists the passes whose outputs are discarded, by their runs.
func (c *Core) Discarded() map[uint64][]string {
	passes := map[uint64][]string{}
	for id, control := range c.controls {
		if control.Discarded && !c.gone[id.run] {
			passes[id.run] = append(passes[id.run], id.name)
		}
	}
	return passes
}

// SetControl returns the transaction that replaces a pass's Control, unless the
// ledger's is no longer the one in the mirror.
func (c *Core) SetControl(run uint64, pass string, next Control) (*Txn, error) {
	id := passID{run, pass}
	if err := checkResultKey(id.series("any").At(0)); err != nil {
		return nil, err
	}
	if c.gone[run] {
		return nil, ErrForgotten
	}
	if c.controls[id].Cancelled && !next.Cancelled {
		return nil, ErrCancelled
	}
	return c.guarded(Txn{
		If:   []Condition{writtenAt(id.key(kindControl), c.controls[id].revision), absent(goneKey(run))},
		Then: []Op{{Key: id.key(kindControl), Value: encode(next)}},
	}), nil
}

// UnlessHalted makes a transaction fail if a pass has been paused or cancelled, even unknown to the mirror.
func (c *Core) UnlessHalted(t *Txn, run uint64, pass string) (*Txn, error) {
	id := passID{run, pass}
	if err := c.Control(run, pass).Halted(); err != nil {
		return nil, err
	}
	t.If = append(t.If, writtenAt(id.key(kindControl), c.controls[id].revision))
	return t, nil
}

// WhilePassesAre makes a transaction fail if a run has got more than so many passes.
func (c *Core) WhilePassesAre(t *Txn, run uint64, count int) (*Txn, error) {
	if len(c.begun[run]) != count {
		return nil, errors.New("another pass of the run has just begun")
	}
	t.If = append(t.If, writtenAt(runKey(kindRecord, run), c.runs[run].revision)) // see Begin
	return t, nil
}
