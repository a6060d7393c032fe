package tasks

import (
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// A mailbox passes news between the view, the dispatcher, the results database and repair. It has a lock
// of its own because they exchange news several times for every frame. Under the keeper's mu each exchange
// would queue behind a hundred watchers, while the dispatcher held its own lock and its workers timed out.
type mailbox struct {
	mu       sync.RWMutex
	readable map[frame.Series]readable
	runs     map[uint64]inventory.RunRecord         // never older than their readable frames
	groups   map[uint64]map[frame.Series]task.Group // by run; see postTasks
	served   map[frame.Series]frame.Set             // by pass; see postRolling
	oversize map[uint64]map[string]error            // by run and pass: the TooLarge of its first group that has one
}

// readable is the frames of a raw series that the site can read, and the stores that have them.
// Those beyond the end of their run are left out, as are those of a deleted run, so that nobody processes them.
type readable struct {
	frames frame.Set
	stores []catalog.Holder
	coming frame.Set // the next frame, while it is in transit and this site is to have its first copy
}

func newMailbox() *mailbox {
	return &mailbox{
		readable: map[frame.Series]readable{}, runs: map[uint64]inventory.RunRecord{},
		oversize: map[uint64]map[string]error{}, served: map[frame.Series]frame.Set{},
		groups: map[uint64]map[frame.Series]task.Group{},
	}
}

// post brings the mailbox up to date with the view, and lists the series whose readable frames, and the
// runs whose records, have changed. If that takes long, changes gather for a later call, which
// comes within a tick. The caller holds the view's lock.
func (b *Board) post() (news []frame.Series) {
	began := time.Now()
	if len(b.unposted) == 0 || began.Before(b.postAfter) {
		return nil
	}
	for name := range b.unposted {
		if record, _ := b.view.Run(name.Run); b.mailbox.postRun(name.Run, record) {
			news = append(news, frame.Series{Run: name.Run})
		}
		getsFirstCopies := b.Config.Sites[b.watch.Placement().FirstSite(name.Stream)] == b.Self.Location
		if b.mailbox.postReadable(b.view, name, getsFirstCopies) {
			news = append(news, name)
		}
	}
	b.unposted = map[frame.Series]struct{}{}
	if took := time.Since(began); took > time.Millisecond {
		b.postAfter = began.Add(min(10*took, watch.Tick))
	}
	return news
}

// postRun copies a run's record, and reports whether it replaces a different one.
func (m *mailbox) postRun(run uint64, record inventory.RunRecord) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	before, known := m.runs[run]
	m.runs[run] = record
	return known && !before.Equal(record)
}

func (m *mailbox) runRecord(run uint64) inventory.RunRecord {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.runs[run]
}

// postReadable copies a raw series from the view, and reports whether its readable or coming frames have changed.
func (m *mailbox) postReadable(view *catalog.View, name frame.Series, getsFirstCopies bool) bool {
	var now readable
	holders := view.Holders(name)
	for _, h := range holders {
		if h.Location == view.Site() && h.Up && len(h.Marked[frame.Primary])+len(h.Marked[frame.Extra]) > 0 {
			now.stores, now.frames = append(now.stores, h), now.frames.Union(h.Marked[frame.Primary])
		}
	}
	for _, h := range now.stores { // last, since they are scattered, and seldom add anything
		now.frames = now.frames.Union(h.Marked[frame.Extra])
	}
	now.frames = now.frames.Minus(view.Unmatched(name))
	if run, _ := view.Run(name.Run); run.Deleted() {
		now.frames = nil
	} else if run.Ended {
		now.frames = now.frames.Intersect(view.Owed(name.Run)(name.Stream))
	} else if next := now.frames.End(); getsFirstCopies && next > 0 && onlyBuffered(holders, next) {
		now.coming = frame.Span(next, next+1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	news := !now.frames.Equal(m.readable[name].frames) || !now.coming.Equal(m.readable[name].coming)
	m.readable[name] = now
	if now.frames.Empty() {
		delete(m.readable, name)
	}
	return news
}

// onlyBuffered reports whether a buffer has a frame that no store has yet.
func onlyBuffered(holders []catalog.Holder, n uint32) (buffered bool) {
	for _, h := range holders {
		if !h.Up || !slices.ContainsFunc(h.Marked[:], func(s frame.Set) bool { return s.Has(n) }) {
			continue
		}
		if h.Role == cluster.Store {
			return false
		}
		buffered = true
	}
	return buffered
}

func (m *mailbox) readableOf(name frame.Series) readable {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.readable[name]
}

// postGroups replaces the state of a run's tasks, and returns the last.
func (m *mailbox) postGroups(run uint64, groups map[frame.Series]task.Group) (before map[frame.Series]task.Group) {
	oversize, first := map[string]error{}, map[string]string{}
	for outputs, g := range groups {
		if g.TooLarge != nil && (oversize[outputs.Pass] == nil || outputs.Stream < first[outputs.Pass]) {
			oversize[outputs.Pass], first[outputs.Pass] = g.TooLarge, outputs.Stream
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before, m.groups[run], m.oversize[run] = m.groups[run], groups, oversize
	return before
}

func (m *mailbox) tooLarge(run uint64, pass string) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.oversize[run][pass]
}

func (m *mailbox) groupOf(outputs frame.Series) task.Group {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.groups[outputs.Run][outputs]
}

// postServed notes which of a pass's tasks have their rolling files, and reports whether that is news.
func (m *mailbox) postServed(pass frame.Series, tasks frame.Set) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	news := !tasks.Equal(m.served[pass])
	m.served[pass] = tasks
	return news
}

func (m *mailbox) servedOf(pass frame.Series) frame.Set {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.served[pass]
}
