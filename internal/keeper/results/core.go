package results

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

const (
	maxProposals = 1 << 17 // waiting commits, and waiting claims: two for each of 60,000 workers
	maxClaim     = 1 << 16 // frames in one call
	maxPass      = 256 << 10
)

var (
	errBusy = errors.New("too much is waiting for the ledger")
	// ErrNotLoaded is returned until the ledger has been read.
	ErrNotLoaded = errors.New("the ledger has not been read yet")
	// ErrUnreadable is returned for a key that this build does not understand.
	ErrUnreadable = errors.New("the ledger holds what this keeper cannot read")
)

// A Core makes one keeper's decisions about the ledger, with no I/O and no
// clock. It is told what the ledger holds (Load, Apply) and what the keeper wants
// (Commit, Claim), and says what to write (Next, Compactions). Callers are answered
// from the mirror, never from a transaction's reply, so it does not matter if a
// write is lost, late or made twice. It is not safe for concurrent use.
type Core struct {
	// Incarnation is the cluster's. Set it before Load.
	Incarnation uint64

	*mirror
	writer
	other      party
	neighbours []*party
	recent     recent
	backups    *backupLog
	limits     Limits
	idle       map[passID]standstill

	keeper string
	bootID string
	nonces uint64
	seen   Marks
	stored Marks // see Stored
	loaded bool

	committing map[frame.Key]*Proposal
	claiming   []*Proposal
	mine       map[frame.Series]frame.Set
}

// NewCore needs a boot ID that the keeper has never had, fit to be part of
// a key, and whatever Marks the keeper remembers.
func NewCore(keeper, bootID string, seen Marks, limits Limits) *Core {
	return &Core{
		mirror: newMirror(), writer: writer{tidying: map[string]*Write{}},
		recent: newRecent(), backups: newBackupLog(0, nil), limits: limits, idle: map[passID]standstill{},
		keeper: keeper, bootID: bootID, seen: seen,
		committing: map[frame.Key]*Proposal{}, mine: map[frame.Series]frame.Set{},
	}
}

// A Proposal is a commit or a claim that waits for the ledger.
type Proposal struct {
	// Err and Won are set once the proposal is answered.
	Err error
	Won []frame.Key

	answered  chan struct{}
	carrier   *Write // the write that it is in; nil while it waits for one
	result    *Result
	sharers   int // callers beyond the first
	keys      []frame.Key
	claimKeys []string // every claim that was written for it
}

func newProposal() *Proposal { return &Proposal{answered: make(chan struct{})} }

// Done is closed once the wait is over.
func (t *Proposal) Done() <-chan struct{} { return t.answered }

// Answered reports whether the wait is over.
func (t *Proposal) Answered() bool {
	select {
	case <-t.answered:
		return true
	default:
		return false
	}
}

func (t *Proposal) answer(err error) *Proposal {
	if !t.Answered() {
		t.Err = err
		close(t.answered)
	}
	return t
}

// Load replaces the mirror, unless the ledger has gone backwards.
func (c *Core) Load(revision int64, records []Record) (changed []frame.Series, err error) {
	m, err := loadMirror(revision, records)
	if err != nil {
		return nil, err
	}
	if m.marks.identity() != "" && m.origin.Incarnation != c.Incarnation {
		return nil, ErrOtherIncarnation
	}
	if slices.Contains(m.origin.Replaces, c.seen.identity()) {
		c.recent = newRecent() // a restore may have put results in other places
	} else if err := c.seen.missingFrom(m.marks); err != nil {
		return nil, err
	}
	changed = differences(c.mirror, m)
	c.mirror, c.seen, c.loaded = m, m.marks, true
	c.backups = newBackupLog(revision, records)
	for _, t := range c.claiming {
		t.carrier = nil // its claim may have landed unseen
	}
	c.untidy = true
	c.recheck()
	return c.conclude(changed), nil
}

// Apply follows the ledger through whole revisions. After an error it must not
// be called again before Load.
func (c *Core) Apply(records []Record) (changed []frame.Series, err error) {
	for _, r := range records {
		e, err := c.apply(r)
		if err != nil {
			return c.conclude(changed), err
		}
		c.backups.add(r, e.winners)
		for _, w := range e.winners {
			c.settle(w.Key, nil)
		}
		if e.packed != nil {
			c.recent.add(e.packed, c.limits.Recent)
		}
		if e.claim != nil && e.claim.keeper == c.keeper {
			c.claimLanded(e.claim)
		}
		if len(e.changed) > 0 && e.changed[0].Stream == "" {
			c.recheck() // a whole pass has changed
		}
		changed = append(changed, e.changed...)
	}
	return c.conclude(changed), nil
}

// conclude ends a Load or an Apply. It lists each changed series once, and brings this keeper's claims on them up to date.
func (c *Core) conclude(changed []frame.Series) []frame.Series {
	slices.SortFunc(changed, frame.Series.Compare)
	changed = slices.Compact(changed)
	for _, s := range changed {
		c.correct(s)
	}
	return changed
}

// recheck looks at everything again, after a change that was not to single frames.
func (c *Core) recheck() {
	for k, t := range c.committing {
		if decided, err := c.verdict(t.result); decided {
			c.settle(k, err)
		}
	}
	for s := range c.mine {
		c.correct(s)
	}
}

// settle answers the commit that waits for a frame, if there is one.
func (c *Core) settle(k frame.Key, err error) {
	if t := c.committing[k]; t != nil {
		assert.That(err != nil || c.outcomes(k.Series()).Done.Has(k.N), "a commit succeeds only once the ledger has a result", k)
		delete(c.committing, k)
		t.answer(err)
	}
}

// verdict says whether a commit is pointless: the frame has its result, or cannot have this one.
func (c *Core) verdict(r *Result) (decided bool, err error) {
	k := r.Key
	switch s := c.passStates[passOf(k)]; {
	case !c.loaded:
		return true, ErrNotLoaded
	case c.gone[k.Run]:
		return true, ErrForgotten
	case s == nil:
		return true, ErrNoPass
	case s.done.has(k):
		return true, nil
	case c.distrusted(r):
		return true, ErrDistrusted
	}
	err = c.controls[passOf(k)].refuses(r)
	return err != nil, err
}

// Commit offers a result. Its proposal is answered without an error once the frame
// has a result, which Find leads to, and which is this one if it is the Same.
// Offers for one frame share a proposal, and only the first is sent.
func (c *Core) Commit(r Result) *Proposal {
	if t := c.committing[r.Key]; t != nil {
		t.sharers++
		return t
	}
	t := newProposal()
	if err := r.check(); err != nil {
		return t.answer(err)
	}
	if decided, err := c.verdict(&r); decided {
		return t.answer(err)
	}
	if len(c.commits) >= maxProposals {
		return t.answer(errBusy)
	}
	r.Error, r.Place = r.Error[:min(len(r.Error), maxText)], 0
	t.result = &r
	c.committing[r.Key], c.commits = t, append(c.commits, t)
	return t
}

// Abandon ends one caller's wait. What nobody waits for is not sent again. If it
// was sent already, a commit may still win, and a claim is given back.
func (c *Core) Abandon(t *Proposal, why error) {
	switch {
	case t.Answered():
	case t.sharers > 0:
		t.sharers--
	case t.result != nil:
		c.settle(t.result.Key, why)
	default:
		t.answer(why)
		c.claiming = slices.DeleteFunc(c.claiming, (*Proposal).Answered)
	}
}

// AbandonAll ends every wait. A commit that was sent may still win.
func (c *Core) AbandonAll(why error) {
	for _, t := range slices.Concat(c.commits, c.claiming) {
		t.answer(why)
	}
	c.commits, c.claiming = nil, nil
	clear(c.committing)
}

// Begin returns the transaction that begins a pass, or none once there is a pass
// of that name, and the pass that the run will then have. Those of the followers whose names are free begin with it.
func (c *Core) Begin(p Pass, followers ...Pass) (*Txn, Pass, error) {
	id, value := passID{p.Run, p.Name}, encode(p)
	if err := checkResultKey(id.series("any").At(0)); err != nil {
		return nil, Pass{}, err
	}
	switch s := c.passStates[id]; {
	case c.gone[p.Run]:
		return nil, Pass{}, ErrForgotten
	case s != nil:
		return nil, s.spec, nil
	case len(value) > maxPass:
		return nil, Pass{}, fmt.Errorf("%w: it takes %d bytes to describe, and may take %d", task.ErrTooCostly, len(value), maxPass)
	}
	t := Txn{
		If:   []Condition{absent(id.key(kindBegun)), absent(goneKey(p.Run))},
		Then: []Op{{Key: id.key(kindBegun), Value: deflater.EncodeAll(value, nil)}},
	}
	if run := c.runs[p.Run]; run.FromLedger() && p.Name != frame.Prompt {
		if run.Deleted() {
			return nil, Pass{}, ErrForgotten
		}
		// The record is written as it is, so that of a new pass and a deletion, the later has seen the other.
		key := runKey(kindRecord, p.Run)
		t.If = append(t.If, writtenAt(key, run.revision))
		t.Then = append(t.Then, Op{Key: key, Value: deflate(run.RunRecord)})
	}
	taken := map[string]bool{}
	for _, f := range followers {
		// A follower was checked against the input that comes before it here, and not against another pass of that name.
		id := passID{f.Run, f.Name}
		if taken[f.Name] = taken[f.Input] || c.passStates[id] != nil; !taken[f.Name] {
			t.If, t.Then = append(t.If, absent(id.key(kindBegun))), append(t.Then, Op{Key: id.key(kindBegun), Value: deflate(f)})
		}
	}
	return c.guarded(t), p, nil
}

// guarded adds what every transaction carries: it fails in a ledger that has
// gone backwards, and leaves a mark by which a later loss will be known.
func (c *Core) guarded(t Txn) *Txn {
	t.If = append(t.If, c.seen.conditions(c.keeper)...)
	t.Then = append(t.Then, Op{Key: nodeKey(kindHead, c.keeper)})
	return &t
}

// nonce is unlike any that a keeper has used before.
func (c *Core) nonce() string {
	c.nonces++
	return c.bootID + strconv.FormatUint(c.nonces, 36)
}

// Seen is what the keeper should remember for its next NewCore.
func (c *Core) Seen() Marks { return maps.Clone(c.seen) }

// Loaded reports whether the ledger has been read.
func (c *Core) Loaded() bool { return c.loaded }

// Revision is how far the mirror has come.
func (c *Core) Revision() int64 { return c.revision }

// Forgotten reports whether a run was purged. It then takes no more passes or results.
func (c *Core) Forgotten(run uint64) bool { return c.gone[run] }

// Waiting counts the proposals that are not answered yet.
func (c *Core) Waiting() (commits, claims int) { return len(c.committing), len(c.claiming) }

// InLedger counts the results that are not packed yet, and the packs and indexes that are not in the archive yet.
func (c *Core) InLedger() (unpacked, unarchived int) {
	for id := range c.busy {
		s := c.passStates[id]
		unpacked += len(s.tail)
		unarchived += int(s.objects() - s.archived)
	}
	return unpacked, unarchived
}

// Runs lists, in rising order, the runs that have a pass and are not purged.
func (c *Core) Runs() []uint64 { return slices.DeleteFunc(c.RunsWithPurged(), c.Forgotten) }

// RunsWithPurged is Runs with the purged runs too, whose passes and results stay.
func (c *Core) RunsWithPurged() []uint64 { return slices.Sorted(maps.Keys(c.begun)) }

// Done is the frames that have a result, and those of them that failed.
func (c *Core) Done(s frame.Series) (done, failed frame.Set) {
	o := c.outcomes(s)
	return o.Done, o.Failed
}

// Annexed covers the results that have an annex, and those that have files. It may cover others too.
func (c *Core) Annexed(s frame.Series) (annexed, filed frame.Set) {
	o := c.outcomes(s)
	return o.Annexed, o.Filed
}

// Pass finds a pass that has begun.
func (c *Core) Pass(run uint64, name string) (_ Pass, begun bool) {
	if s := c.passStates[passID{run, name}]; s != nil {
		return s.spec, true
	}
	return Pass{}, false
}

// BegunAt is the revision at which a pass began, or 0. A restore changes the revisions, but not their order.
func (c *Core) BegunAt(run uint64, name string) int64 {
	if s := c.passStates[passID{run, name}]; s != nil {
		return s.begunAt
	}
	return 0
}

// Passes lists a run's passes by name.
func (c *Core) Passes(run uint64) []Pass { return slices.Clone(c.begun[run]) }

// Limits size the packing. Keepers need not agree on them.
type Limits struct {
	Pack   int           // results in a pack
	Index  int           // packs in an index
	Recent int           // packed results that stay in memory
	Idle   time.Duration // a pass with no new result for so long is packed and indexed to its end
}

// ProductionLimits make a pack of about 150 kB, which is one small read, and an
// index of about the same. The recent results take about 40 MB.
var ProductionLimits = Limits{Pack: 4096, Index: 32, Recent: 1 << 17, Idle: 5 * time.Minute}
