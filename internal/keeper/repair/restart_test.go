package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// saved has the keeper hear that some frames are saved, but not how.
func (s *story) saved(numbers ...uint32) {
	saved := map[string]frame.Set{raw.Stream: frame.SetOf(numbers...)}
	s.view.Adopt(catalog.Shown{Run: raw.Run, Saved: saved}, inventory.NoIncarnation)
}

// restart begins a new keeper. It hears only some stores, each with its primary copies and the old one's record.
func (s *story) restart(answering map[string]frame.Set) {
	entry := inventory.Entry{Series: raw}
	if err := cbor.Unmarshal(assert.Must(cbor.Marshal(s.view.Record(raw))), &entry.Record); err != nil {
		s.Fatal(err)
	}
	s.view = catalog.NewView(s.config, "ridgeway")
	s.planner = NewPlanner(s.view, s.config, s)
	for _, source := range s.view.Sources() {
		if frames, answers := answering[source.Name]; answers {
			entry.Holding.Marked[frame.Primary] = frames
			s.view.Hear(s.now, source, inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
		} else {
			s.view.Miss(s.now, source)
		}
	}
}

// Bug 2013.
func TestARestartedKeeperDoublesJustWhatTheDarkSiteNeverHad(t *testing.T) {
	s := newStory(t)
	s.has("buffer", raw, frame.Pinned, 0, 1)
	s.has("r0", raw, frame.Primary, 0, 1)
	s.saved(0, 1)
	s.has("c0", raw, frame.Primary, 0)
	s.restart(map[string]frame.Set{"r0": frame.SetOf(0, 1), "r1": nil})
	s.plans(aWhile, "double 1 at r1 as extra")
}

// Bug 2408.
func TestARestartedKeeperGivesAnUnheardStoreItsGrace(t *testing.T) {
	s := newStory(t)
	s.wanted = frame.SetOf(1)
	s.has("r0", raw, frame.Primary, 0, 1)
	s.has("c0", raw, frame.Primary, 0, 1, 2)
	s.saved(0, 1, 2)
	s.restart(map[string]frame.Set{"r1": nil, "c0": frame.SetOf(0, 1, 2), "c1": nil})
	s.plans(s.config.StoreGrace+time.Second, "fetch recent 2 at r1 as primary", "stranded 1 at r1 as primary")
	s.view.Miss(s.now, s.source("r0"))
	s.plans(aWhile, "fetch recent 0 at r1 as primary")
}

// Bug 2408.
func TestOfTwoPrimariesOnlyTheHomesStays(t *testing.T) {
	s := newStory(t)
	for _, store := range []string{"r0", "r1"} {
		s.has(store, raw, frame.Primary, 0, 16)
	}
	s.plans(aWhile)
	s.has("c0", raw, frame.Primary, 0, 16)
	s.plans(aWhile, "drop 16 at r0", "drop 0 at r1")
}

// Bug 3144.
func TestARestartedKeeperKnowsWhatTheDarkSiteHadLost(t *testing.T) {
	s := newStory(t)
	s.has("r0", raw, frame.Primary, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.saved(0)
	s.has("c0", raw, frame.Primary)
	s.restart(map[string]frame.Set{"r0": frame.SetOf(0), "r1": nil})
	if needsOf(s.view, raw).double.Empty() {
		t.Error("the frame stays on one store until the other site answers")
	}
}

// Bug 3223.
func TestAStoreThatWasJustAddedExcusesNoRepair(t *testing.T) {
	s := newStory(t)
	s.has("r0", raw, frame.Primary, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.saved(0)
	s.restart(map[string]frame.Set{"r0": nil, "r1": nil, "c0": frame.SetOf(0), "c1": nil})
	next, added := *s.config, *s.config.Node("r0")
	added.Name = "r2"
	next.Nodes = append(slices.Clone(next.Nodes), &added)
	if s.view.SetMap(s.now, &next); needsOf(s.view, raw).fetch.Empty() {
		t.Error("a store that has never run is taken to have the frame")
	}
}

// Bug 3223.
func TestAnUnheardStoreDoesNotExcuseWhatAnotherWasSeenToLose(t *testing.T) {
	for _, update := range []inventory.Update{{Boot: 2}, {Boot: 1, Entries: []inventory.Entry{{Series: raw}}}} {
		s := newStory(t)
		s.has("r0", raw, frame.Primary, 0)
		s.has("r1", raw, frame.Primary, 1)
		s.has("c0", raw, frame.Primary, 0, 1)
		s.saved(0, 1)
		s.restart(map[string]frame.Set{"r0": frame.SetOf(0), "c0": frame.SetOf(0, 1), "c1": nil})
		s.view.Hear(s.now, s.source("r0"), update)
		if fetch := needsOf(s.view, raw).fetch; !fetch.Equal(frame.SetOf(0)) {
			t.Errorf("after %+v, it fetches [%s]", update, fetch)
		}
	}
}
