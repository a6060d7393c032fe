package judge

import (
	"cmp"
	"iter"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// A series is the evidence on one stream of one run.
type series struct {
	run    workload.Run
	stream int
	name   string
	fates  []fate
	// views are each witness's successive answers, in the order in which it recorded them.
	views map[*witness][]view
	// bySite are the same views, in the order in which they were got.
	bySite [2][]view
	// survivors are the frames that the audit read back from a site.
	survivors frame.Set
}

// A fate is all that is known of one frame. Sites are numbered as in the scenario.
type fate struct {
	workload.Frame
	key  history.Key
	size int
	put  *history.Put // nil if the frame was skipped
	// closed is when the frame was offered, and answered when that request ended.
	closed, answered moment
	// These are when a catalog first said so, or never.
	saved, here [2]moment
	held, lost  moment

	audited  [2]*history.Read
	presumed [2]bool  // listed as there, and outside the audit's sample
	results  []result // by pass, as the plan lists them
}

func (f *fate) accepted() bool { return f.put != nil && f.put.OK() }

// turnedDown reports whether the buffer said that it did not keep the frame.
// After any other failure, nobody knows whether it did.
func (f *fate) turnedDown() bool {
	return f.put != nil && (f.put.Status/100 == 4 || f.put.Status == http.StatusServiceUnavailable)
}

func (f *fate) firstSaved() moment { return min(f.saved[0], f.saved[1]) }
func (f *fate) firstHere() moment  { return min(f.here[0], f.here[1]) }

// readable reports whether the audit got the bytes that were sent from a site's own disks.
func (f *fate) readable(site int) bool {
	read := f.audited[site]
	return f.put != nil && (f.presumed[site] || served(read) && read.Sum == f.put.Sum)
}

func (f *fate) survives() bool { return f.readable(0) || f.readable(1) }

// A result is what became of one frame in one pass.
type result struct {
	lines   []*history.Result // all that differ; more than one if only because an output was lost
	seen    [2]moment
	audited [2]*history.Read
}

func (r *result) firstSeen() moment { return min(r.seen[0], r.seen[1]) }

// A witness is one observer's questions to one keeper about one run.
type witness struct {
	history.Source
	site       int
	closeWatch bool // asks often enough to time things by
	run        workload.Run
	// answered are the moments at which it got an answer; failures, the requests that got none.
	answered []moment
	failures []history.Exchange
	lastSent moment // of the latest request that was answered
}

// An entry is a history.Entry with its sets worked out. Many views share one.
type entry struct {
	history.Entry
	saved, here, held, lost frame.Set
}

func newEntry(e history.Entry) *entry {
	return &entry{e, e.Saved(), e.Here(), e.In(client.Held), e.In(client.Lost)}
}

// gap is how the entry lists an unsaved frame.
func (e *entry) gap(n uint32) history.Gap {
	if i := slices.IndexFunc(e.Unsaved, func(g history.Gap) bool { return g.From <= n && n < g.To }); i >= 0 {
		return e.Unsaved[i]
	}
	if n < e.Known {
		return history.Gap{State: client.Saved}
	}
	return history.Gap{State: "beyond what is known"}
}

// A view is a spell in which a witness got the same entry for a stream every time.
type view struct {
	*entry
	got  moment // it had been said by then
	sent moment // it was still said after then
	asOf moment // the most recent that it claimed to be
}

// digest works out when each thing was first said of each frame.
func (s *series) digest(witnesses []*witness) {
	for _, w := range witnesses {
		s.bySite[w.site] = append(s.bySite[w.site], s.views[w]...)
	}
	for site, views := range s.bySite {
		sortViews(views)
		saved := grow(views, func(e *entry) frame.Set { return e.saved })
		here := grow(views, func(e *entry) frame.Set { return e.here })
		held := grow(views, func(e *entry) frame.Set { return e.held })
		lost := grow(views, func(e *entry) frame.Set { return e.lost })
		for i := range s.fates {
			f, n := &s.fates[i], uint32(i)
			f.saved[site], f.here[site] = saved.first(n), here.first(n)
			f.held, f.lost = min(f.held, held.first(n)), min(f.lost, lost.first(n))
		}
	}
	s.survivors = s.where((*fate).survives)
}

// listed reports whether any keeper's latest answer had a frame as there, at some moment of a span.
func (s *series) listed(n uint32, during span) bool {
	for _, views := range s.views {
		for i, v := range views {
			superseded := i+1 < len(views) && views[i+1].got < during.from
			if v.got <= during.to && !superseded && v.here.Has(n) {
				return true
			}
		}
	}
	return false
}

func sortViews(views []view) {
	slices.SortStableFunc(views, func(a, b view) int { return cmp.Compare(a.got, b.got) })
}

// where is the set of the frames whose fates pass a test.
func (s *series) where(test func(*fate) bool) frame.Set {
	var numbers []uint32
	for i := range s.fates {
		if test(&s.fates[i]) {
			numbers = append(numbers, uint32(i))
		}
	}
	return frame.SetOf(numbers...)
}

// in yields the fates of a set's frames, leaving out any beyond the run's end.
func (s *series) in(set frame.Set) iter.Seq[*fate] {
	return func(yield func(*fate) bool) {
		for n := range set.All() {
			if int(n) >= len(s.fates) || !yield(&s.fates[n]) {
				return
			}
		}
	}
}

// fates yields every frame, run by run and stream by stream.
func (c *Case) fates() iter.Seq[*fate] {
	return func(yield func(*fate) bool) {
		for _, s := range c.series {
			for i := range s.fates {
				if !yield(&s.fates[i]) {
					return
				}
			}
		}
	}
}

// seriesOf is a run's series, by stream.
func (c *Case) seriesOf(run workload.Run) []*series {
	first := int(run.Number-c.start.FirstRun) * len(c.plan.Streams)
	return c.series[first:][:len(c.plan.Streams)]
}

// observations yields each witness with each series that it was asked about.
func (c *Case) observations() iter.Seq2[*witness, *series] {
	return func(yield func(*witness, *series) bool) {
		for _, w := range c.witnesses {
			for _, s := range c.seriesOf(w.run) {
				if !yield(w, s) {
					return
				}
			}
		}
	}
}

// lastWord is a witness's answer during the audit, or nil if it got none.
func (c *Case) lastWord(w *witness, s *series) *entry {
	if views := s.views[w]; len(views) > 0 && w.lastSent >= c.audit[w.site] {
		return views[len(views)-1].entry
	}
	return nil
}
