package catalog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A Summary is the state of every frame of one series, as this site sees it.
type Summary struct {
	// Known is how many frames should exist.
	Known uint32
	// Each frame is in at most one of these four. The rest below Known are unknown.
	Saved, Held, Buffered, Lost frame.Set
	// Absent is the numbers below Known that the stream does not owe its run. They are in no other set.
	Absent frame.Set

	Here     frame.Set // at a store of this site that is answering
	There    frame.Set // at the other site, when last heard
	InBuffer frame.Set // in the buffer, when last heard
	Twice    frame.Set // at two stores of one site, or at one with a parity
	Doubled  frame.Set // with different bytes under one name on one machine, when last heard
	// A site's archive has what it has Evicted. Archived is that, and what else its archive has and no store does.
	EvictedHere, EvictedThere, ArchivedHere, ArchivedThere frame.Set
	// Vanished is the frames that an archive was found to lack, and that no other archive or machine is known to have.
	// They are not Saved, and are Lost once every machine, and each archive that was given them, has denied them.
	Vanished frame.Set
	// Conflicts is the frames that are Doubled, or have ever been found with different bytes.
	Conflicts frame.Set
	// BeyondEnd is the frames from Known on that were sent all the same. They are kept or lost like any other,
	// and may be in the sets above, but are no part of the run unless its end is corrected.
	BeyondEnd frame.Set
	Rejected  frame.Set // with a record of that reason
	// MeanSize is that of the copies that exist.
	MeanSize int64

	epoch       uint64                         // the view's
	losses      map[inventory.Reason]frame.Set // the parts of Lost, if there are any
	records     []inventory.Loss
	keptUnread  frame.Set
	inArchive   frame.Set
	closed      frame.Set // should exist even if the run had no end
	unexplained frame.Set // should exist, is nowhere, and has no loss record; or was saved, and has only a Retaken copy
}

// Summary works out a series' states. The result is shared, and must not be changed.
func (v *Facts) Summary(name frame.Series) *Summary { return v.summary(name, v.series(name)) }

func (v *Facts) summary(name frame.Series, s *series) *Summary {
	last := s.summary.Load()
	if last != nil && last.epoch == v.epoch {
		return last
	}
	sum := v.summarise(name, s)
	if sum.epoch = v.epoch; last == nil || last.epoch < v.epoch { // an old snapshot leaves the view its own
		s.summary.CompareAndSwap(last, sum)
	}
	return sum
}

// summarise works out a Summary from what the holders have now, and from the series' record.
func (v *Facts) summarise(name frame.Series, s *series) *Summary {
	sum := &Summary{records: s.record.Losses, Rejected: v.Record(name).Lost(inventory.Rejected)}
	// First, where the copies are. exists is the frames with a copy anywhere, even one that
	// cannot be read now. twice is those that two stores of one site have.
	var exists, twice frame.Set
	var bytes, copies int64
	for _, h := range v.holders(s) {
		if h.Holding == &noCopies {
			continue
		}
		good := h.Good()
		exists = exists.Union(h.Marked[frame.Pending]).Union(h.Offline)
		sum.Doubled = sum.Doubled.Union(h.Doubled)
		bytes, copies = bytes+h.Bytes, copies+int64(good.Len()+h.Marked[frame.Pending].Len())
		switch {
		case h.Role == cluster.Buffer:
			sum.InBuffer = sum.InBuffer.Union(good)
		case h.Gone, h.Location == v.site && !h.Up:
			exists = exists.Union(good)
		case h.Location == v.site:
			twice, sum.Here = twice.Union(sum.Here.Intersect(good)), sum.Here.Union(good)
		default:
			twice, sum.There = twice.Union(sum.There.Intersect(good)), sum.There.Union(good)
		}
	}
	cover := v.cover(s)
	twice, exists = twice.Union(cover.Here).Union(cover.There), exists.Union(cover.recoverable)
	sum.Twice, sum.Conflicts = twice, sum.Doubled.Union(v.Record(name).Lost(inventory.Conflicted))
	stored := v.noteArchives(name, sum, exists).Union(sum.Here).Union(sum.There).Union(exists)
	exists = stored.Union(sum.InBuffer)
	sum.MeanSize = bytes / max(copies, 1)

	if v.purged(name.Run) { // nothing more is owed to it, and nothing is said of its late frames but where they are
		return sum
	}

	// Then, which frames should exist.
	seen, offered := s.record.Seen, s.offered()
	should := seen.Union(s.record.Refused())
	sum.Known = offered.End()
	record, _ := v.Run(name.Run)
	if name.Raw() {
		r := cmp.Or(v.runs[name.Run], &run{})
		owed := r.owed(s)
		sum.closed = offered.Union(owed.Intersect(frame.Span(0, closedBy(r.counted(s)))))
		if should = sum.closed; record.Ended {
			sum.Known, sum.BeyondEnd, should = owed.End(), offered.Minus(owed), offered.Union(owed)
		}
		sum.Absent = frame.Span(0, sum.Known).Minus(owed).Minus(sum.BeyondEnd)
	}

	// Last, their states. A verified copy supersedes a loss record, so no frame is both lost and saved. So does
	// a corrected end: a frame that should never have existed is not lost.
	throttled := v.refusedForGood(s, record)
	if len(s.record.Losses) > 0 {
		byEnd := record.NeverReceivedByEnd()
		unreceived := s.record.Lost(inventory.NeverReceived).Union(s.record.Lost(byEnd)).Minus(seen).Minus(throttled).Intersect(should)
		sum.losses = map[inventory.Reason]frame.Set{
			inventory.Throttled:     throttled,
			inventory.NeverReceived: unreceived,
			byEnd:                   unreceived,
			inventory.Destroyed:     s.record.Lost(inventory.Destroyed).Minus(exists).Minus(s.record.Saved),
		}
		for reason, frames := range s.record.Forfeits() {
			sum.losses[reason] = frames.Minus(exists)
		}
		sum.keptUnread = v.keptUnread(name)
		// The catalog gives the first reason that fits, and this one sorts before NeverReceived.
		sum.losses[inventory.BufferFailed] = unreceived
	}
	forfeited := s.record.Forfeited().Minus(sum.inArchive) // whose bundles have turned up again
	sum.Lost = throttled.Union(sum.losses[inventory.NeverReceived]).Union(sum.losses[inventory.Destroyed]).Union(forfeited.Minus(exists))
	sum.Saved = s.shown.Minus(sum.Lost).Minus(forfeited).Minus(sum.Vanished)
	if unsaved := sum.Here.Minus(sum.Saved).Minus(sum.InBuffer); !unsaved.Empty() {
		// Backfill has landed these, and their extra copies may go before "saved" is recorded.
		twice = twice.Union(unsaved.Intersect(v.atBoth(s, time.Time{})))
	}
	sum.Held = twice.Minus(sum.Saved)
	sum.Buffered = sum.InBuffer.Minus(sum.Saved).Minus(sum.Held)

	sum.unexplained = should.Minus(exists).Minus(sum.Lost)
	if retaken := s.record.Lost(inventory.Retaken); !retaken.Empty() {
		sum.unexplained = sum.unexplained.Union(retaken.Intersect(s.record.Saved).Minus(forfeited).Minus(stored))
	}
	return sum
}

// Unreadable is those of some outputs that no store which is answering has.
func (v *Facts) Unreadable(name frame.Series, outputs frame.Set) frame.Set {
	sum := v.Summary(name)
	outputs = outputs.Minus(sum.KeptHere()).Minus(sum.ArchivedThere) // a pass that needs those has them recalled
	for _, h := range v.Holders(name) {
		if h.Up && !outputs.Empty() {
			outputs = outputs.Minus(h.Good()).Minus(h.Marked[frame.Pending])
		}
	}
	return outputs
}

// Settled reports whether every frame that should exist is saved or lost.
func (s *Summary) Settled() bool { return s.settledPrefix() >= s.Known }

func (s *Summary) settledPrefix() uint32 { return s.Saved.Union(s.Lost).Union(s.Absent).Prefix() }

// Settled reports whether a run has ended, with every frame saved or lost, and no machine Awaited.
func (v *Facts) Settled(run uint64) bool {
	record, _ := v.Run(run)
	unsettled := func(s frame.Series) bool { return !v.Summary(s).Settled() }
	awaited, _ := v.Awaited(run)
	return record.Ended && awaited == "" && !slices.ContainsFunc(v.Series(run, ""), unsettled)
}

// Heard is when the buffer that has been silent longest was last asked and
// answered for all its disks: frames closed since then may be missing from the catalog.
func (v *View) Heard() time.Time {
	var oldest *Source
	for _, s := range v.sources {
		if s.Role == cluster.Buffer && (oldest == nil || s.askedInFull.Before(oldest.askedInFull)) {
			oldest = s
		}
	}
	return oldest.askedInFull
}

// Stream is one stream's part of the public catalog.
func (v *Facts) Stream(name frame.Series) client.StreamCatalog {
	return v.Summary(name).Catalog(name.Stream)
}

// Catalog is the summary as the public sees it. Every frame below Known is
// saved or in Unsaved, and here or in Missing: both lists are made by subtraction,
// so no gap can be left out.
func (s *Summary) Catalog(name string) client.StreamCatalog {
	all := frame.Span(0, s.Known)

	unsaved := gaps{rest: all.Minus(s.Saved)}
	s.explainLosses(&unsaved)
	unsaved.explain(s.Absent, client.Gap{State: client.NotInRun})
	unsaved.explain(s.Held, client.Gap{State: client.Held})
	unsaved.explain(s.Buffered, client.Gap{State: client.Buffered})
	unsaved.explain(all, client.Gap{State: client.Unknown})

	missing := gaps{rest: all.Minus(s.Here)}
	missing.explain(s.Absent, client.Gap{Reason: client.NotInRun})
	missing.explain(s.Lost, client.Gap{Reason: client.Lost})
	missing.explain(s.ArchivedHere, client.Gap{Reason: client.Archived})
	missing.explain(s.KeptThere(), client.Gap{Reason: "at_other_site"})
	missing.explain(s.InBuffer, client.Gap{Reason: "in_buffer"})
	missing.explain(all, client.Gap{Reason: client.Unknown})

	beyond := gaps{rest: s.BeyondEnd}
	s.explainLosses(&beyond)
	slices.SortFunc(beyond.list, compareGaps)

	return client.StreamCatalog{
		Stream: name, Known: s.Known,
		SavedPrefix: min(s.Saved.Prefix(), s.Known), SettledPrefix: min(s.settledPrefix(), s.Known),
		Unsaved: unsaved.sorted(), Missing: missing.sorted(),
		Conflicts: s.Conflicts, BeyondEnd: beyond.rest, LostBeyondEnd: beyond.list, Rejected: s.Rejected,
	}
}

// explainLosses gives the lost frames among some gaps their records. It takes all the records of a reason in one step,
// since a run can have tens of thousands.
func (s *Summary) explainLosses(g *gaps) {
	for records := s.records; len(records) > 0; {
		reason := records[0].Reason
		count := sort.Search(len(records), func(i int) bool { return records[i].Reason > reason })
		if reason.Public() == inventory.Destroyed {
			g.explainLost(s.losses[reason].Intersect(s.keptUnread), records[:count], inventory.Unreadable)
		}
		g.explainLost(s.losses[reason], records[:count], reason.Public())
		records = records[count:]
	}
}

// explainLost explains those of some frames that have one of the records, which are in order and do not overlap.
func (g *gaps) explainLost(frames frame.Set, records []inventory.Loss, reason inventory.Reason) {
	var explained frame.Set
	for rest := g.rest.Intersect(frames); len(rest) > 0 && len(records) > 0; {
		l := records[0]
		if r := (frame.Range{From: max(l.From, rest[0].From), To: min(l.To, rest[0].To)}); r.From < r.To {
			explained = frame.Extend(explained, r)
			g.list = append(g.list, client.Gap{
				From: r.From, To: r.To, State: client.Lost, Reason: string(reason), LostAt: time.UnixMilli(l.At).UTC(),
			})
		}
		if l.To < rest[0].To {
			records = records[1:]
		} else {
			rest = rest[1:]
		}
	}
	g.rest = g.rest.Minus(explained)
}

// gaps gives each frame of a set the first explanation that fits it.
type gaps struct {
	rest frame.Set
	list []client.Gap
}

func (g *gaps) explain(frames frame.Set, gap client.Gap) {
	for _, r := range g.rest.Intersect(frames) {
		gap.From, gap.To = r.From, r.To
		g.list = append(g.list, gap)
	}
	g.rest = g.rest.Minus(frames)
}

func (g *gaps) sorted() []client.Gap {
	slices.SortFunc(g.list, compareGaps)
	return append([]client.Gap{}, g.list...) // [] in JSON, never null
}

func compareGaps(a, b client.Gap) int { return cmp.Compare(a.From, b.From) }
