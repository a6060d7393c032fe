package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 1710.
func TestAFrameThatBothArchivesLackIsNotSaved(t *testing.T) {
	s, record := pairedScene(t), inventory.RunRecord{Ended: true, Frames: 2, Streams: []string{"s"}}
	s.config.Retention.Archives = map[string]*cluster.Archive{"ridgeway": {}, "corbel": {}}
	lacks := func(site string, frames, astray frame.Set) {
		a := inventory.Archived{Frames: frame.Span(0, 2), Evicted: true, Lacks: frames, Astray: astray}
		record.Retention = record.Retention.With(site, map[string]inventory.Archived{"s": a})
		record.Version = inventory.RunVersion{Ledger: 1, Revision: record.Version.Revision + 1}
		s.MergeRun(stream.Run, record)
	}
	lacks("ridgeway", nil, nil)
	lacks("corbel", nil, nil)
	s.has("r0", frame.Primary)
	s.has("c0", frame.Primary)
	one := frame.SetOf(1)

	lacks("ridgeway", one, nil)
	s.after(30, "known 2")
	lacks("corbel", one, one)
	s.after(30, "known 2, 1 unknown")
	s.boots["c1"] = 0
	lacks("corbel", one, nil)
	s.after(30, "known 2, 1 unknown")
	s.boots["c1"] = 1
	s.after(30, "known 2, 1 lost destroyed")
	lacks("corbel", nil, nil)
	s.after(1, "known 2")
}

// Bug 3744.
func TestOnlyTheMapGivesAnArchiveUp(t *testing.T) {
	s, record := pairedScene(t), inventory.RunRecord{Ended: true, Frames: 2, Streams: []string{"s"}}
	goBy := func(origin cluster.Origin) { s.SetMap(s.now, s.config.Under(s.config, origin, s.config.Nodes[0])) }
	for _, site := range s.config.Sites {
		evicted := inventory.Archived{Frames: frame.Span(0, 2), Evicted: true}
		record.Retention = record.Retention.With(site, map[string]inventory.Archived{"s": evicted})
	}
	record.Version = inventory.RunVersion{Ledger: 1, Revision: 1}
	goBy(cluster.Origin{Serial: 1, Unwarranted: true})
	s.MergeRun(stream.Run, record)
	s.has("r0", frame.Primary)
	s.has("c0", frame.Primary)
	s.after(30, "known 2")
	goBy(cluster.Origin{Serial: 2})
	s.after(30, "known 2, 0-1 lost destroyed")
}

// Bug 1633.
func TestAGroupIsNeededWhileItsParitysStoreIsSilent(t *testing.T) {
	r := newStoreroom(3)
	r.stocks[1].set(grouped.At(1), true)
	r.stocks[2].List(listingOf(0, grouped.At(0), grouped.At(1)))
	r.stocks[2].silent = true
	for store := range r.stocks {
		r.hear(store)
	}
	if cover := r.Cover(grouped); !cover.Needed.Has(1) {
		t.Errorf("frame 0 can be rebuilt only from frame 1, which could be evicted: %+v", cover)
	}
}
