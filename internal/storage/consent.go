package storage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Whoever has a keeper's key can write any record. So a purge only hides copies, unless the machine can itself tell
// that an admin asked for it, has not withdrawn it, and has had the whole grace. See journal/warrants.md.

// A note is what is written to the disks. Only an earlier release wrote a run's record with no Consent.
type note struct {
	inventory.Records
	Consent *consent `cbor:"100,keyasint,omitempty"`
}

// A consent is what a machine knows of a run's deletions, and no later record can take back. It is never spread.
type consent struct {
	// Inherited is the deletion that an earlier release wrote to these disks, with no warrant.
	Inherited inventory.Deletion `cbor:"1,keyasint,omitzero"`
	// Withdrawn is all that the run's records have ever listed as such.
	Withdrawn []uint64 `cbor:"2,keyasint,omitempty"`

	heardAt int64     // the At of the run's deletion
	heard   time.Time // when this process learned of that
	checked uint64    // the ID of the last warrant that was found genuine
	leave   inventory.Leave
	// surveyed is the contents without an origin that the last survey found. No extent tells those from namesakes.
	surveyed map[frame.Sum]bool
}

type consents struct {
	mu    sync.Mutex
	byRun map[uint64]consent
}

// hear takes in a run's deletion, and what was saved of its consent. It returns what is now to be saved.
func (all *consents) hear(run uint64, d inventory.Deletion, saved consent) consent {
	all.mu.Lock()
	defer all.mu.Unlock()
	c := all.byRun[run]
	if d.Step == 0 && !d.InGrace && !d.Purged && saved.Withdrawn == nil && saved.Inherited.Step == 0 {
		return c // nearly every run
	}
	inherited := inventory.RunRecord{Deletion: c.Inherited}.Merge(inventory.RunRecord{Deletion: saved.Inherited})
	c.Inherited = inherited.Deletion
	c.Withdrawn = inventory.Union(c.Withdrawn, slices.Concat(saved.Withdrawn, d.Withdrawn))
	if c.heard.IsZero() || c.heardAt != d.At {
		c.heardAt, c.heard = d.At, time.Now()
	}
	all.byRun[run] = c
	return c
}

func (all *consents) noteSurvey(run uint64, withoutOrigin map[frame.Sum]bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c := all.byRun[run]; len(withoutOrigin) > 0 {
		c.surveyed = withoutOrigin
		all.byRun[run] = c
	}
}

// read takes in a note from the disks.
func (all *consents) read(n note) {
	for run, record := range n.Runs {
		all.hear(run, record.Deletion, *cmp.Or(n.Consent, &consent{Inherited: record.Deletion}))
	}
}

// due reports whether a grace is over by this machine's clock, or by its own count if the keeper's clock was ahead.
func (c consent) due(l inventory.Leave) bool {
	return l.Grace == 0 || clock.Now().Sub(time.UnixMilli(l.At)) >= l.Grace ||
		c.heardAt == l.At && time.Since(c.heard) >= l.Grace
}

// leaves are all that let a machine remove copies of one run now.
type leaves []inventory.Leave

func (h *Host) leaves(run uint64, d inventory.Deletion) leaves {
	h.consents.mu.Lock()
	defer h.consents.mu.Unlock()
	c, config := h.consents.byRun[run], h.node.Config.Now()
	if id := d.RemovedBy.ID(); id != c.checked {
		if leave := d.Warranted(config.Name, run, h.node.Identity.CheckAdmin); leave.Given {
			c.checked, c.leave = id, leave
			h.consents.byRun[run] = c
		}
	}
	old := c.Inherited
	all := leaves{{Given: old.Purged, At: old.At, Extents: old.Removed}}
	if !slices.Contains(c.Withdrawn, c.checked) {
		if c.leave.Surveyed = c.surveyed; c.surveyed == nil {
			c.leave.Surveyed = map[frame.Sum]bool{}
		}
		all = append(all, c.leave)
	}
	if !slices.Contains(c.Withdrawn, old.HiddenBy.ID()) {
		grace := cmp.Or(old.Grace, config.DeleteGrace)
		all = append(all, inventory.Leave{Given: old.InGrace, At: old.At, Grace: grace, Extents: old.Hidden})
	}
	return slices.DeleteFunc(all, func(l inventory.Leave) bool { return !l.Given || !c.due(l) })
}

// of picks the copies that a deletion removes, and that may go. A released one has no bytes, and needs no leave.
func (all leaves) of(d inventory.Deletion) func(frame.Copy) bool {
	return func(c frame.Copy) bool {
		covers := func(l inventory.Leave) bool { return l.Covers(c) }
		return d.Removes(c) && (c.Mark == frame.Released || slices.ContainsFunc(all, covers))
	}
}

// Destroys reports whether a copy is purged, and on an admin's authority.
func (h *Host) Destroys(c frame.Copy) bool {
	d := h.Run(c.Key.Run).Deletion
	return d.Purged && h.leaves(c.Key.Run, d).of(d)(c)
}
