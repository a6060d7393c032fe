package catalog

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Facts answer the questions about one run at a time: its record, the state of its frames, and who has them.
//
// A View has the Facts of all runs, and changes them. A snapshot is the Facts of one run, and never changes, so any
// number of goroutines may read it with no lock. The two share each series' state until the view next changes that
// series, and then the view copies it first. So a snapshot costs the view only the series that have changed.
type Facts struct {
	// HadLedger says that the cluster is known to have had a ledger, and so a map.
	HadLedger bool

	config  *cluster.Config
	site    string
	sources []*Source
	byNode  map[*cluster.Node]*Source
	runs    map[uint64]*run
	// takers has each stream's buffer, and then its standbys. A snapshot may only count them.
	takers map[string][]*Source
	// started is when the first question was sent.
	started time.Time
	// epoch rises when a source's coming or going may have changed every summary.
	epoch       uint64
	commitRound uint64 // see committed.go
	storeBoots  uint64 // see passed_on.go
	firstMoment uint64 // see debt.go

	// These are set only in a snapshot.
	frozen *machines
	only   uint64 // its run
}

// machines is a copy of the sources for snapshots. Each has only the fields that standing copies.
type machines struct {
	sources []*Source
	byNode  map[*cluster.Node]*Source
}

// standing copies what Facts need of a source, all of which changes seldom. Asked says only whether it has answered.
func (s *Source) standing() *Source {
	return &Source{
		Node: s.Node, Up: s.Up, Gone: s.Gone, Asked: s.Asked, Map: s.Map, added: s.added, unreadable: s.unreadable,
		Gauges: inventory.Gauges{Unread: s.Gauges.Unread},
	}
}

// noteStanding is called before a source's whole answer is taken in. Its coming and going is noted by upheaval.
func (v *View) noteStanding(s *Source, u inventory.Update) {
	if s.Asked.IsZero() || s.Map != u.Map || s.Gauges.Unread != u.Gauges.Unread {
		v.machines = nil
	}
}

func (v *View) frozenMachines() *machines {
	if v.machines == nil {
		v.machines = &machines{byNode: make(map[*cluster.Node]*Source, len(v.sources))}
		for _, s := range v.sources {
			s = s.standing()
			v.machines.sources, v.machines.byNode[s.Node] = append(v.machines.sources, s), s
		}
	}
	return v.machines
}

// Snapshot is the Facts of one run as they are now. It is the same one for as long as they do not change.
// Its Holders have no gauges and no times.
func (v *View) Snapshot(id uint64) *Facts {
	r, frozen := v.runs[id], v.frozenMachines()
	if r != nil && r.snapshot != nil {
		if last := r.snapshot; last.frozen == frozen && last.runs[id].version == r.version &&
			last.HadLedger == v.HadLedger {
			return last
		}
	}
	snapshot := v.Facts
	snapshot.frozen, snapshot.sources, snapshot.byNode = frozen, frozen.sources, frozen.byNode
	snapshot.only, snapshot.runs = id, nil
	if r != nil {
		snapshot.runs = map[uint64]*run{id: v.freeze(r)}
		r.snapshot = &snapshot
	}
	return &snapshot
}

// freeze copies what Facts need of a run.
func (v *View) freeze(r *run) *run {
	frozen := &run{
		id: r.id, latest: r.latest, record: r.record, version: r.version, rollCall: r.rollCall,
		hadOverdue: r.hadOverdue, conflicted: slices.Clip(r.conflicted),
	}
	frozen.owedSets.Store(r.owedSets.Load())
	frozen.rawNames.Store(r.rawNames.Load())
	if r.record.Deleted() {
		frozen.frozenLate = v.Late(r.id)
	}
	list := make([]*series, len(r.series.list))
	if r.snapshot == nil {
		r.edited = r.series.list
	} else {
		copy(list, r.snapshot.runs[r.id].series.list)
	}
	for _, s := range r.edited {
		list[s.place], s.shared = &series{name: s.name, state: s.state}, true
	}
	frozen.series, r.series.shared = table{places: r.series.places, list: list}, true
	r.edited = nil
	return frozen
}

// edit makes sure that no snapshot has a series' state, so that it can be changed. The summary is kept.
func (r *run) edit(s *series) *series {
	if s.shared {
		own := &state{knowledge: s.knowledge}
		own.holders = slices.Clone(own.holders)
		own.summary.Store(s.summary.Load())
		s.state, s.shared, r.edited = own, false, append(r.edited, s)
	}
	return s
}

// holders is a series' holders. The stored ones point to the view's sources, so a snapshot puts its own in their place.
func (v *Facts) holders(s *series) []Holder {
	if v.frozen == nil {
		return s.holders
	}
	holders := slices.Clone(s.holders)
	for i, h := range holders {
		holders[i].Source = v.byNode[h.Node]
	}
	return holders
}

// checkCovers keeps a snapshot from answering that another run is empty.
func (v *Facts) checkCovers(id uint64) {
	if v.frozen != nil {
		assert.That(id == v.only, "a snapshot is asked only about its own run", id)
	}
}

// LacksStores reports whether some store is silent.
func (v *Facts) LacksStores() bool {
	return slices.ContainsFunc(v.stores(), func(s *Source) bool { return !s.Up })
}
