package results

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// ErrDistrusted is returned for a commit of what a distrusted credential has made.
var ErrDistrusted = errors.New("its worker is distrusted")

// A Place is a point in the order of the ledger's writes. Unlike a revision, it keeps its meaning through a restore.
// It is 0 for a result that was packed before results had places, which so comes before all others.
type Place int64

// revisionBits leaves room for 10,000 writes a second for 800 years.
const revisionBits = 48

// place is the Place of one of this ledger's revisions. Each restore replaces more ledgers than the one before.
func (m *mirror) place(revision int64) Place {
	return Place(len(m.origin.Replaces))<<revisionBits + Place(revision)
}

// A Distrust says that a worker's results are not to be believed: all that were committed before it, and all that
// revoked credentials have made, whenever those are committed. It is never taken back.
type Distrust struct {
	// Worker is NODE, which includes the node's jobs, or NODE/JOB.
	Worker string `cbor:"1,keyasint"`
	// Run, if it is set, is the only run that is meant.
	Run *uint64 `cbor:"2,keyasint,omitempty"`
	// Revoked has the highest serial that was revoked, for the worker's node and for each of its jobs.
	Revoked map[string]int64 `cbor:"3,keyasint,omitempty"`
	// Place is when it was last written. The ledger has it only after a restore.
	Place Place `cbor:"4,keyasint,omitempty"`

	revision int64
}

func (d Distrust) key() string {
	runs := "all"
	if d.Run != nil {
		runs = strconv.FormatUint(*d.Run, 10)
	}
	return nodeKey(kindDistrust, runs+"/"+d.Worker)
}

// MadeBy reports whether a worker, or one of its jobs, made the result.
func (r *Result) MadeBy(worker string) bool {
	job, ok := strings.CutPrefix(r.Worker, worker)
	return ok && (job == "" || job[0] == '/')
}

// Covers reports whether the distrust is of a committed result. It must be among the Distrusts of the result's pass.
func (d Distrust) Covers(r *Result) bool {
	return r.MadeBy(d.Worker) && r.Place < d.Place || d.revokes(r)
}

func (d Distrust) revokes(r *Result) bool {
	node, _, isJob := strings.Cut(r.Worker, "/")
	serial, revoked := d.Revoked[node]
	return r.MadeBy(d.Worker) && (revoked && r.Serial <= serial || isJob && d.Revoked[r.Worker] > 0)
}

// Distrusts lists those that may cover results of a pass. A distrust that is older than the pass covers none: a keeper
// that has seen the pass has seen that distrust, and so refuses the commit.
func (c *Core) Distrusts(run uint64, pass string) (later []Distrust) {
	begunAt := c.BegunAt(run, pass)
	for _, d := range c.distrusts {
		if d.isOf(run) && begunAt != 0 && begunAt < d.revision {
			later = append(later, d)
		}
	}
	return later
}

func (d Distrust) isOf(run uint64) bool { return d.Run == nil || *d.Run == run }

// distrusted reports whether a result that is yet to be committed would be covered by a distrust.
func (m *mirror) distrusted(r *Result) bool {
	for _, d := range m.distrusts {
		if d.isOf(r.Key.Run) && d.revokes(r) {
			return true
		}
	}
	return false
}

// Distrust returns the transaction that records a distrust, or widens the one of the same worker and runs.
func (c *Core) Distrust(d Distrust) *Txn {
	before, revoked := c.distrusts[d.key()], map[string]int64{}
	maps.Copy(revoked, before.Revoked)
	for name, serial := range d.Revoked {
		revoked[name] = max(revoked[name], serial)
	}
	d.Revoked, d.Place = revoked, 0
	return c.guarded(Txn{
		If:   []Condition{writtenAt(d.key(), before.revision)},
		Then: []Op{{Key: d.key(), Value: encode(d)}},
	})
}

func (m *mirror) putDistrust(r Record) (effect, error) {
	d, err := decode[Distrust](r.Value)
	if err != nil {
		return effect{}, err
	}
	d.Place, d.revision = cmp.Or(d.Place, m.place(r.Revision)), r.Revision
	m.distrusts[r.Key] = d
	return effect{changed: m.passesUnder(d)}, nil
}

// passesUnder lists the passes of the runs that a distrust is of, each as a series without a stream.
func (m *mirror) passesUnder(d Distrust) (passes []frame.Series) {
	for _, id := range slices.DeleteFunc(m.passes(), func(id passID) bool { return !d.isOf(id.run) }) {
		passes = append(passes, id.series(""))
	}
	return passes
}
