package catalog

import (
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Its own stores may be empty, and those who remember may be starting too.
func TestANewKeeperGivesEverybodyAMomentToStart(t *testing.T) {
	for _, late := range [][]string{{"c0", "c1"}, {"buffer"}} {
		s := newScene(t)
		started := s.now
		s.nodes[late[0]].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
		for _, name := range late {
			s.boots[name] = 0
		}
		for range 4 {
			if s.hear(); s.Current(s.now, started) {
				t.Fatalf("it would answer without %s", late)
			}
		}
		for _, name := range late {
			s.boots[name] = 1
		}
		if s.after(1, "known 1"); !s.Current(s.now, started) {
			t.Fatal("it has heard everybody, and still waits")
		}
	}
}

// A frame that was destroyed is seen already, and its buffer has already let it go. Only saved is news.
func TestAFrameThatIsSentAgainDuringAConfirmationIsNotCondemnedAsSaved(t *testing.T) {
	for sentAgain := range 10 {
		s := newScene(t)
		s.has("buffer", frame.Released, 0)
		for range sentAgain {
			s.hear()
		}
		s.hear("r0", "r1", "c0", "c1")
		s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
		s.hear("buffer")
		if lost := s.Record(stream).Lost(inventory.DestroyedSaved); !lost.Empty() {
			t.Fatalf("after %d s, frame %s was called destroyed before the stores were asked again", sentAgain, lost)
		}
	}
}

// Empty or old disks look like any others, so a site whose stores have restarted must hear from another location.
func TestASiteWhoseStoresRestartedVouchesForNothingUntilItHearsAnotherLocation(t *testing.T) {
	for _, returning := range [][]string{{"c0", "c1"}, {"buffer"}} {
		s := newScene(t)
		s.boots["buffer"], s.boots["c0"], s.boots["c1"] = 0, 0, 0
		s.nodes[returning[0]].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
		if s.after(3600, "known 0"); s.Vouches(1) {
			t.Fatal("it would say that a saved frame never existed")
		}
		for _, name := range returning {
			s.boots[name] = 1
		}
		if s.after(1, "known 1"); !s.Vouches(1) {
			t.Fatalf("it has heard %s, and still says nothing", returning)
		}
	}
}

// Cutting or pausing the buffer leaves the keeper with its earlier answer, and other answers go on arriving.
func TestNoLossRestsOnAnOldAnswerOfTheBuffer(t *testing.T) {
	for cutAfter := range 25 {
		s := newScene(t)
		s.has("buffer", frame.Pinned, 1)
		for range cutAfter {
			s.hear()
		}
		s.hear("buffer")
		before := s.Record(stream)
		for range 30 { // frame 0 may have come by now
			s.hear("r0", "r1", "c0", "c1")
		}
		if now := s.Record(stream); !now.Equal(before) {
			t.Fatalf("with the buffer silent after %d s, the record became %+v", cutAfter, now)
		}
	}
}

func TestStoresHaveCaughtUpOnlyOnceTheyHaveRecordedWhatIsShown(t *testing.T) {
	s := newScene(t)
	r0 := s.Sources()[0]
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
	if s.hear(); !s.Unrecorded(r0).Empty() {
		t.Fatal("it would be told so before any store has the record")
	}
	s.hear()
	s.nodes["r0"].Merge(s.Unrecorded(r0))

	s.boots["buffer"], s.boots["c0"], s.boots["c1"] = 0, 0, 0
	s.View = NewView(s.config, "ridgeway")
	if s.after(1, "known 1"); !s.Vouches(1) {
		t.Error("a new keeper of a cut-off site says nothing, though its stores have caught up")
	}
	s.boots["r0"]++
	s.View = NewView(s.config, "ridgeway")
	if s.hear(); s.Vouches(1) {
		t.Error("a store's restart does not undo its catching up")
	}
}

// The stream's old buffer acknowledged frame 0, and has been down since before this keeper started.
func TestNoLossOfAMovedStreamRestsOnItsNewBufferAlone(t *testing.T) {
	s := newScene(t)
	s.decide(1, s.Begin(s.RunCopy(1)).WithEnd(2))
	record, _ := s.View.Run(1)
	s.has("buffer", frame.Pinned, 0)

	s.config.Node("buffer").Streams = nil
	s.config.Nodes = append(s.config.Nodes, &cluster.Node{Name: "new", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}})
	s.View, s.nodes["new"], s.boots["new"], s.boots["buffer"] = NewView(s.config, "ridgeway"), inventory.New(), 1, 0
	s.MergeRun(1, record)
	s.after(60, "known 2, 0-1 unknown")

	s.boots["buffer"] = 1
	s.after(60, "known 2, 0 buffered, 1 lost never_received")
}

// Bug 900. The buffer is silent, and so is one store of each site.
func TestStoresThatMayJustHaveBeenAddedDoNotSpeakForTheirSite(t *testing.T) {
	for _, c := range []struct {
		incarnation inventory.Incarnation
		heard       []string
		informed    bool
	}{
		{inventory.NoIncarnation, []string{"r1", "c1"}, false},
		{inventory.NoIncarnation, []string{"r1", "c0", "c1"}, true},
		{inventory.NoIncarnation, []string{"r1", "c1", "buffer"}, true},
		{inventory.MixedIncarnations + 1, []string{"r1", "c1"}, true},
	} {
		s := newScene(t)
		for _, source := range s.Sources() {
			if slices.Contains(c.heard, source.Name) {
				s.Hear(s.now, source, inventory.Update{Boot: 1, Incarnation: c.incarnation})
			} else {
				s.Miss(s.now, source)
			}
		}
		if s.Informed() != c.informed {
			t.Errorf("having heard %v with the incarnation %v, Informed is %v", c.heard, c.incarnation, s.Informed())
		}
	}
}
