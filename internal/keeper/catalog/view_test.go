package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var stream = frame.Series{Run: 1, Stream: "s"}

// A scene is Ridgeway's view of a buffer and two stores at each site.
type scene struct {
	*testing.T
	*View
	now    time.Time
	nodes  map[string]*inventory.Inventory
	boots  map[string]uint64 // 0 while a node is down
	gauges map[string]inventory.Gauges
	maps   map[string]inventory.MapInUse

	noLedger bool
	taken    []takenSnapshot // see checkSnapshots
}

func newScene(t *testing.T, moreStores ...string) *scene {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, StoreGrace: time.Minute, Nodes: []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}},
		{Name: "r0", Location: "ridgeway", Role: cluster.Store}, {Name: "r1", Location: "ridgeway", Role: cluster.Store},
		{Name: "c0", Location: "corbel", Role: cluster.Store}, {Name: "c1", Location: "corbel", Role: cluster.Store},
	}}
	for _, name := range moreStores {
		config.Nodes = append(config.Nodes, &cluster.Node{Name: name, Location: "ridgeway", Role: cluster.Store})
	}
	s := &scene{T: t, View: NewView(config, "ridgeway"), now: time.Unix(1000, 0), nodes: map[string]*inventory.Inventory{}, boots: map[string]uint64{}}
	for _, n := range config.Nodes {
		s.nodes[n.Name], s.boots[n.Name] = inventory.New(), 1
	}
	return s
}

func (s *scene) has(node string, mark frame.Mark, numbers ...uint32) {
	var h frame.Holding
	h.Marked[mark] = frame.SetOf(numbers...)
	s.nodes[node].Hold(stream, h)
}

func (s *scene) wipe(node string) { s.nodes[node], s.boots[node] = inventory.New(), s.boots[node]+1 }

// hear asks the named nodes, or all, and lets the view draw its conclusions and record them.
func (s *scene) hear(nodes ...string) {
	s.now = s.now.Add(time.Second)
	for _, source := range s.Sources() {
		if len(nodes) > 0 && !strings.Contains(fmt.Sprint(nodes), source.Name) {
			continue
		}
		s.checkSnapshots()
		u := s.nodes[source.Name].Since(0)
		u.Gauges, u.Map = s.gauges[source.Name], s.maps[source.Name]
		if u.Boot = s.boots[source.Name]; u.Boot == 0 {
			s.Miss(s.now, source)
		} else {
			s.Hear(s.now, source, u)
		}
	}
	if !s.noLedger {
		s.ConfirmMap(s.now, s.config.Origin().Serial)
	}
	s.Conclude(s.now, s.now)
	s.checkSnapshots()
	s.nodes["r1"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: s.Record(stream)}}})
}

func (s *scene) after(seconds int, want string) {
	s.Helper()
	for range seconds {
		s.hear()
	}
	c := s.Stream(stream)
	got := fmt.Sprint("known ", c.Known)
	for _, g := range c.Unsaved {
		got += strings.TrimRight(fmt.Sprintf(", %s %s %s", frame.Span(g.From, g.To), g.State, g.Reason), " ")
	}
	if got != want {
		s.Fatalf("the catalog says %q, want %q", got, want)
	}
}

func TestAFramesWayFromBufferedToSaved(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Unpinned, 0)
	s.has("r0", frame.Primary, 0)
	s.after(9, "known 1, 0 buffered")
	s.has("r1", frame.Extra, 0)
	s.has("buffer", frame.Released, 0)
	s.after(9, "known 1, 0 held")
	s.has("c0", frame.Primary, 0)
	s.has("r1", frame.Extra)
	s.after(1, "known 1, 0 held")
	s.after(2, "known 1")
	s.wipe("c0")
	s.after(9, "known 1")
}

func TestAStaleInventoryDoesNotSaveAFrame(t *testing.T) {
	s := newScene(t)
	s.has("c0", frame.Primary, 0)
	s.hear()
	s.wipe("c0")
	s.has("r0", frame.Primary, 0)
	s.hear("r0", "r1")
	s.hear("r0", "r1")
	s.after(9, "known 1, 0 unknown")
}

func TestAGapIsLostOnlyOnceAllHaveAnswered(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 1)
	s.MergeRun(1, inventory.RunRecord{Ended: true, Frames: 3, Streams: []string{"s"}})
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.after(300, "known 3, 0 unknown, 1 buffered, 2 unknown")
	s.boots["c0"], s.boots["c1"] = 1, 1
	s.wipe("buffer")
	s.after(15, "known 3, 0 lost never_received, 1 lost destroyed, 2 lost never_received")
	if !s.Settled(1) {
		t.Fatal("the run has not settled")
	}

	s.has("r0", frame.Primary, 0, 1)
	s.has("c0", frame.Primary, 0, 1)
	s.after(3, "known 3, 2 lost never_received")
}

func TestARestartedStoreLacksNothingUntilItsLastPage(t *testing.T) {
	s := newScene(t)
	hold := func(runs ...uint64) {
		for _, run := range runs {
			var h frame.Holding
			h.Marked[frame.Primary] = frame.Span(0, uint32(run))
			s.nodes["r0"].Hold(frame.Series{Run: run, Stream: "s"}, h)
		}
	}
	here := func() (counts [3]int) {
		for i := range counts {
			counts[i] = s.Summary(frame.Series{Run: uint64(i + 1), Stream: "s"}).Here.Len()
		}
		return counts
	}
	hold(1, 2, 3)
	s.hear()
	r0, before := s.Sources()[0], s.now
	for life := range 2 { // the first is cut off after a page
		s.wipe("r0")
		hold(3, 1, 3)
		u := s.nodes["r0"].Since(0)
		u.Boot = s.boots["r0"]
		pages := u.Pieces(1)
		if s.Hear(s.now.Add(time.Second), r0, pages[0]); here() != [3]int{1, 2, 3} || r0.Asked != before {
			t.Fatalf("after one page it has %v, as of %v", here(), r0.Asked)
		}
		if life == 1 {
			s.Hear(s.now.Add(time.Second), r0, pages[1])
		}
	}
	if here() != [3]int{1, 0, 3} || r0.Asked == before {
		t.Fatalf("after the last it has %v, as of %v", here(), r0.Asked)
	}
}

func TestRecordsMergeInAnyOrder(t *testing.T) {
	record := rapid.Custom(func(t *rapid.T) inventory.Record {
		set := func() frame.Set { return frame.SetOf(rapid.SliceOf(rapid.Uint32Range(0, 20)).Draw(t, "frames")...) }
		reason := rapid.SampledFrom([]inventory.Reason{inventory.Throttled, inventory.Destroyed}).Draw(t, "reason")
		return inventory.Record{Seen: set(), Saved: set(), Losses: inventory.Losses(set(), reason, time.UnixMilli(rapid.Int64Range(1, 3).Draw(t, "at")))}
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := record.Draw(t, "a"), record.Draw(t, "b"), record.Draw(t, "c")
		if x, y := a.Merge(b).Merge(c), c.Merge(a).Merge(b.Merge(a)); !x.Equal(y) {
			t.Fatalf("%+v\n%+v", x, y)
		}
	})
}

func TestAKeeperThatIsUpBeforeItsStoresWaitsForThem(t *testing.T) {
	s := newScene(t)
	started := s.now
	clear(s.boots)
	for range 60 {
		if s.hear(); s.Current(s.now, started) {
			t.Fatal("it would answer with an empty catalog")
		}
	}
	s.boots["r1"] = 1
	if s.hear(); !s.Current(s.now, started) {
		t.Fatal("one dead store keeps it from answering")
	}
}

func TestAKeeperThatLacksItsSitesRecordsVouchesOnlyForWhatIsSettled(t *testing.T) {
	start := func(otherSiteRecalls frame.Set) *scene {
		s := newScene(t, "r2", "r3")
		s.boots["r0"], s.boots["r2"], s.boots["r3"] = 0, 0, 0
		s.has("buffer", frame.Released, 0, 1)
		s.nodes["c0"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: otherSiteRecalls}}}})
		s.hear()
		return s
	}
	s := start(frame.SetOf(0, 1))
	s.has("buffer", frame.Unpinned, 2)
	if s.after(9, "known 3, 2 buffered"); !s.Vouches(1) {
		t.Error("the other site's records are whole, and it says nothing")
	}

	s = start(frame.SetOf(0))
	if s.after(50, "known 2, 1 unknown"); s.Vouches(1) {
		t.Error("frame 1 may have been shown as saved")
	}
	if s.after(20, "known 2, 1 unknown"); !s.Vouches(1) {
		t.Error("stores that are lost for good silence their site")
	}

	s = start(nil)
	s.nodes["r2"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
	s.boots["r2"] = 1
	if s.after(1, "known 2, 1 unknown"); !s.Vouches(1) {
		t.Error("a store with the record is back, and it says nothing")
	}
}

func TestACatalogThatMayHaveForgottenIsNotCalledFresh(t *testing.T) {
	s := newScene(t)
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.has("buffer", frame.Released, 0, 2)
	s.has("r0", frame.Primary, 0)
	if s.after(9, "known 3, 0-2 unknown"); !s.AsOf(1).IsZero() {
		t.Error("frame 2 may be saved, and nobody who would know has been heard")
	}

	// Frame 1 was never sent, and frame 3 is new. Neither can have been shown as saved.
	s.has("buffer", frame.Released, 0, 2, 3)
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0, 2)}}}})
	if s.after(2, "known 4, 1 unknown, 3 unknown"); !s.AsOf(1).Equal(s.now) {
		t.Errorf("as of %s", s.AsOf(1))
	}
}

func TestSettledRunsAreReviewedBitByBitAndNeverStale(t *testing.T) {
	s := newScene(t)
	const runs = 3 * reviewSize
	var h frame.Holding
	h.Marked[frame.Primary] = frame.Span(0, 5)
	for run := range uint64(runs) {
		s.nodes["r0"].Merge(inventory.Records{Runs: map[uint64]inventory.RunRecord{run: {Ended: true, Settled: run != 0}}})
		s.nodes["r0"].Hold(frame.Series{Run: run, Stream: "old"}, h)
	}
	here := func(want int) {
		t.Helper()
		for run := range uint64(runs) {
			if got := s.Summary(frame.Series{Run: run, Stream: "old"}).Here.Len(); got != want {
				t.Fatalf("run %d has %d frames here, not %d", run, got, want)
			}
		}
	}
	s.hear()
	here(5)
	for range 4 {
		s.Conclude(s.now, s.now)
	}
	s.Changed()

	s.Miss(s.now, s.Sources()[0])
	here(0)
	changed := s.Changed()
	if len(changed) != 1 || changed[0].Run != 0 {
		t.Fatalf("at once: %v", changed)
	}
	for range 4 {
		s.Conclude(s.now, s.now)
		more := s.Changed()
		if changed = append(changed, more...); len(more) > reviewSize+1 {
			t.Fatalf("%d series in one review", len(more))
		}
	}
	if len(changed) < runs {
		t.Fatalf("only %d of %d series were reviewed", len(changed), runs)
	}
}

// Were it shown, a keeper that heard that store a moment earlier would deny it for as long as this site's disks stall.
func TestARestartAtTheOtherSiteShowsNothingThatThisOneHasNotRecorded(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 0)
	s.has("c0", frame.Primary, 0)
	s.hear()
	s.nodes["c0"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
	s.boots["c0"]++
	s.hear("c0")
	s.after(0, "known 1, 0 buffered")
	s.after(1, "known 1")
}

func TestARunWithALostOutputIsListed(t *testing.T) {
	concluded, heard := newScene(t), newScene(t)
	outputs := stream.InPass(frame.Prompt)
	concluded.Expect(outputs, frame.SetOf(0))
	for range 10 {
		concluded.hear()
	}
	heard.nodes["r0"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: outputs, Record: concluded.Record(outputs)}}})
	heard.hear()
	for _, s := range []*scene{concluded, heard} {
		if got := fmt.Sprint(s.Summary(outputs).Lost, s.OutputLosses()); got != "0 [1]" {
			t.Errorf("lost outputs, and runs with any: %s", got)
		}
	}
}

func TestAnOldLossDoesNotReturnToAFrameThatWasSavedSince(t *testing.T) {
	s := newScene(t)
	s.has("c0", frame.Primary, 0)
	s.hear()
	s.wipe("c0")
	s.after(9, "known 1, 0 lost destroyed")
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	s.after(3, "known 1")

	// A new keeper finds no copy: one is destroyed, and the other on a store that it has never heard.
	s.wipe("r0")
	s.View, s.boots["c0"] = NewView(s.config, "ridgeway"), 0
	s.after(20, "known 1")
	s.boots["c0"] = 1
	s.wipe("c0")
	s.after(9, "known 1, 0 lost destroyed")
}

// A late frame can pass through its buffer between two answers, and so be seen and yet nowhere.
func TestAFrameThatTurnsUpDuringAConfirmationIsNotCalledDestroyed(t *testing.T) {
	for turnsUp := range 25 {
		s := newScene(t)
		s.has("buffer", frame.Pinned, 1)
		s.end(2)
		for range turnsUp {
			s.hear()
		}
		var h frame.Holding
		h.Marked[frame.Released], h.Marked[frame.Pinned] = frame.SetOf(0), frame.SetOf(1)
		s.hear("r0", "r1", "c0", "c1")
		s.nodes["buffer"].Hold(stream, h)
		s.hear("buffer")
		if lost := s.Record(stream).Lost(inventory.Destroyed); !lost.Empty() {
			t.Fatalf("after %d s, frame %s was called destroyed before the stores were asked again", turnsUp, lost)
		}
	}
}

// Random drill 745: a buffer woke after its run had ended, and answered a keeper before it read the frames that were waiting.
func TestABufferThatWakesGetsTimeToReadItsFrames(t *testing.T) {
	const waiting = "known 2, 0 buffered, 1 unknown"
	for name, sleep := range map[string]func(*scene){
		"unanswered": func(s *scene) { s.boots["buffer"] = 0; s.after(11, waiting); s.boots["buffer"] = 1 },
		"unasked":    func(s *scene) { s.now = s.now.Add(11 * time.Second) }, // the keeper slept too
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.has("buffer", frame.Pinned, 0)
			s.MergeRun(stream.Run, inventory.RunRecord{Ended: true, Frames: 2, Streams: []string{"s"}})
			s.after(1, waiting)
			sleep(s)
			s.after(5, waiting)
			s.after(2, "known 2, 0 buffered, 1 lost never_received")
		})
	}
}

func TestAStrayNumberCostsNoOtherFrame(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 0, 1, 4000, 4002)
	s.after(60, "known 4003, 0-1 buffered, 2-3999 unknown, 4000 buffered, 4001 unknown, 4002 buffered")
	s.MergeRun(1, inventory.RunRecord{Ended: true, Frames: 3, Streams: []string{"s"}})
	s.after(9, "known 3, 0-1 buffered, 2 lost never_received")
}

func TestNothingIsLostAheadOfAStreamThatGoesOnInOrder(t *testing.T) {
	s := newScene(t)
	sent := []uint32{30, 31, 32}
	for n := range uint32(28) {
		sent = append(sent, n)
		s.has("buffer", frame.Pinned, sent...)
		s.after(3, fmt.Sprintf("known 33, %s buffered, %d-29 unknown, 30-32 buffered", frame.Span(0, n+1), n+1))
	}
}
