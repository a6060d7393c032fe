package archiving

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// surveyed is kept until its run changes, since a year has a quarter of a million streams.
type surveyed struct {
	version           uint64
	place             uint32
	gone              []uint64
	proves            bool // the archive's tape
	streams, unproven []stream
}

// heeded is when this keeper first saw a recall waiting, or served. It lapses by the time that has passed here since,
// so no two clocks are compared.
type heeded struct {
	recall  int64
	evicted bool
	at      time.Time
}

// survey is what the site has now.
func (s *Service) survey() site {
	settings := s.Config.Now().Retention
	now := site{evictAbove: settings.EvictAbove, otherHeard: true}
	now.hasArchive = settings.Archives[s.Self.Location] != nil
	now.lapsedBefore = time.Now().Add(-settings.KeepRecalled)
	for _, m := range s.watch.Sources() {
		now.count(m, m.Location == s.Self.Location)
	}
	for _, id := range s.watch.Runs() {
		if r := s.surveyRun(id); len(r.streams)+len(r.unproven) > 0 {
			r.heldUp = s.heldUp(chore{evicting, id})
			now.runs = append(now.runs, s.withPasses(r))
		}
	}
	slices.SortStableFunc(now.runs, func(a, b run) int { return cmp.Compare(a.sequence, b.sequence) })
	return now
}

// withPasses adds to a run what keeps its passes from reading it.
func (s *Service) withPasses(r run) run {
	if !slices.ContainsFunc(r.streams, func(st stream) bool { return st.awaited }) {
		return r
	}
	r.waits = slices.ContainsFunc(r.streams, func(st stream) bool { return st.awaited && st.archived.Evicted })
	summary, _ := s.progress.Summary(r.id) // a run that has gone has no passes
	for _, pass := range summary.Passes {
		if s.progress.WithWorkers(pass).State == client.Stalled {
			r.stalled = append(r.stalled, pass.Name)
		}
	}
	return r
}

func (s *site) count(m *catalog.Source, here bool) {
	s.anySilent = s.anySilent || !m.Up
	switch {
	case m.Role != cluster.Store:
	case !here:
		s.otherHeard = s.otherHeard && (m.Up || m.Gone)
	case m.Up && m.Leaving():
		s.used += m.Gauges.Used
	case m.Up: // without room for backups no result is shown, and no pass lets go of its frames
		s.used, s.capacity = s.used+m.Gauges.Used, s.capacity+max(m.Gauges.Capacity-protocol.BackupRoom, 0)
		s.reserved += min(m.Gauges.Capacity, protocol.BackupRoom)
	}
}

func (s *Service) surveyRun(id uint64) run {
	s.surveying.Lock()
	defer s.surveying.Unlock()
	view := s.watch.Snapshot(id)
	record, version := view.Run(id)
	if record.Purged() || !record.Ended && record.Retention.Archived == nil {
		delete(s.surveyed, id)
		return run{}
	}
	place, gone := s.place(), s.lastFound().gone
	_, begun := s.db.Pass(id, frame.Prompt)
	last, proves := s.surveyed[id], s.provesTape()
	if last.version != version || last.place != place || last.proves != proves || !slices.Equal(last.gone, gone) {
		var streams, unproven []stream
		names := view.Series(id, "")
		for _, name := range names {
			st := s.surveyStream(view, name, record)
			st.described = description(view, name, record.Frames, record.Corrections, len(names), begun)
			if st.awaitsTape = proves && st.archived.AwaitsTape(); st.needsProof(record.Deleted()) {
				unproven = append(unproven, st)
			}
			streams = append(streams, st)
		}
		if record.Deleted() {
			streams = toRepair(streams)
		} else {
			s.noteReaders(view, id, streams)
		}
		s.surveyed[id] = surveyed{version, place, gone, proves, slices.DeleteFunc(streams, stream.atRest), unproven}
	}
	receiving := watch.Read(s.watch, func(view *catalog.View) bool { return view.Receiving(id, time.Now()) })
	return run{
		id: id, begun: begun, sequence: record.Sequence, ended: record.Ended,
		settled:   record.Settled || view.SettledButForOverdue(id),
		receiving: receiving, streams: s.surveyed[id].streams,
		unproven: s.surveyed[id].unproven,
	}
}

// toRepair picks the archived streams of a deleted run that a site or its archive has lost a part of. Until its purge
// the run must stay whole, but nobody can ask for it, and nothing of it is copied for the first time or evicted.
func toRepair(streams []stream) (damaged []stream) {
	for _, st := range streams {
		a := st.archived
		st.deleted, st.pinned, st.recalled = true, false, a.Spent
		if st.moved || !a.Lacks.Union(a.Returning).Union(st.absent).Union(st.owed.Intersect(a.Dropped())).Empty() {
			damaged = append(damaged, st)
		}
	}
	return damaged
}

// description is a checksum of what a stream's bundles say besides their frames.
func description(view *catalog.Facts, name frame.Series, ofRun ...any) uint32 {
	sum := view.Summary(name)
	all := append(ofRun, sum.Known, sum.Lost)
	if overdue := view.Overdue(name); !overdue.Empty() {
		all = append(all, overdue)
	}
	return checksum(all...)
}

// checksum is never 0.
func checksum(values ...any) uint32 { return max(crc32.ChecksumIEEE(fmt.Appendln(nil, values...)), 1) }

func (s *Service) surveyStream(view *catalog.Facts, name frame.Series, record inventory.RunRecord) stream {
	sum := view.Summary(name)
	here, there := view.Archived(name)
	var stored, silent, buffered frame.Set
	for _, h := range view.Holders(name) {
		switch {
		case h.Role == cluster.Buffer && h.Up:
			buffered = buffered.Union(h.Good())
		case h.Location == s.Self.Location && h.Up:
			stored = stored.Union(h.Good())
		case h.Role == cluster.Store && !h.Up:
			silent = silent.Union(h.Good())
		}
	}
	st := stream{
		name: name, archived: here, frameSize: cmp.Or(here.FrameSize, sum.MeanSize),
		saved: sum.Saved, stored: stored.Intersect(sum.Saved), conflicts: sum.Conflicts,
		pinned: record.Retention.Pinned, recalled: record.Retention.Recalled[name.Stream],
		buffered: !buffered.Empty(), owed: sum.Saved.Minus(sum.There).Minus(there.Has()),
		grouped: !view.Cover(name).InUse().Union(view.Cover(name).Needed).Empty(),
	}
	st.moved = s.moved(here)
	// Repair brings what the other site has, and waits for a silent store. A person who has asked does not.
	st.absent = here.Has().Minus(here.Dropped()).Minus(stored).Minus(sum.There.Minus(silent))
	st.silent = st.absent.Intersect(silent)
	retaken := view.Record(name).Lost(inventory.Retaken).Minus(here.Dropped())
	st.doubts = here.Has().Intersect(sum.Conflicts.Union(retaken)).Minus(sum.Doubled)
	s.mu.Lock()
	defer s.mu.Unlock()
	st.doubts = st.doubts.Minus(s.compared[name])
	if last := s.heeded[name]; st.recalled == here.Spent {
		delete(s.heeded, name)
	} else if last.recall != st.recalled || last.evicted != here.Evicted {
		s.heeded[name] = heeded{st.recalled, here.Evicted, time.Now()}
	}
	st.heeded = s.heeded[name].at
	return st
}

// noteReaders finds the frames that passes have yet to read.
func (s *Service) noteReaders(view *catalog.Facts, id uint64, streams []stream) {
	for _, pass := range s.db.PassesWithPrompt(id) {
		control := s.db.Control(id, pass.Name)
		if control.Cancelled || pass.Input != "" {
			continue
		}
		plan := s.db.PlanOf(pass).WithStreams(view.Streams(id))
		for i := range streams {
			st := &streams[i]
			inRun := st.saved.Minus(view.Summary(st.name).BeyondEnd)
			frames, group := plan.Reads(st.name.Stream, inRun)
			done, _ := s.db.Done(frame.Series{Run: id, Pass: pass.Name, Stream: group})
			frames = frames.Minus(plan.Spans(done))
			st.unread = st.unread || !frames.Empty()
			if !control.Paused && !frames.Intersect(st.archived.Frames).Empty() {
				st.awaited, st.readers = true, append(st.readers, pass.Name)
			}
		}
	}
}
