package catalog

import (
	"reflect"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

func (s *scene) owes(seconds int, want Debt) {
	s.Helper()
	for range seconds {
		s.hear()
	}
	var got Debt
	for _, id := range s.Debtors() {
		got.Add(s.Debt(id))
	}
	if !reflect.DeepEqual(got, want) {
		s.Fatalf("the debt is %+v, want %+v", got, want)
	}
}

func atCorbel(d SiteDebt) [2]SiteDebt { return [2]SiteDebt{1: d} }

func TestAFrameIsOwedOnceItIsNoLongerOnItsWay(t *testing.T) {
	s := newScene(t)
	s.hear()
	s.has("buffer", frame.Unpinned, 0)
	s.has("r0", frame.Primary, 0)
	s.owes(10, Debt{})
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
	s.has("c0", frame.Primary, 0)
	s.owes(1, Debt{})

	// Its buffer lets this one go.
	s.has("buffer", frame.Released, 0, 1)
	s.has("r0", frame.Primary, 0, 1)
	s.has("r1", frame.Extra, 1)
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
}

func TestAFrameStaysOnItsWayUnderANewMapWithTheSameFile(t *testing.T) {
	s := newScene(t)
	goBy := func(origin cluster.Origin) {
		config := s.config.Under(s.config, origin, s.config.Nodes[0])
		config.Nodes = s.config.Nodes
		s.SetMap(s.now, config)
		NewView(config, s.config.Sites[0]) // as a keeper that restarts does
	}
	goBy(cluster.Origin{Epoch: 1})
	s.hear()
	s.has("buffer", frame.Unpinned, 0)
	s.has("r0", frame.Primary, 0)
	s.owes(1, Debt{})
	goBy(cluster.Origin{Epoch: 1})
	s.owes(1, Debt{})
	goBy(cluster.Origin{Epoch: 2})
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
}

func TestWhatAReplacedDiskHadIsOwedAtOnce(t *testing.T) {
	output := frame.Series{Run: 1, Pass: frame.Prompt, Stream: "s"}
	for name, c := range map[string]struct {
		series  frame.Series
		inGrace bool
		want    Debt
	}{
		"a frame":          {series: stream, want: Debt{Sites: atCorbel(SiteDebt{Frames: 1}), Alone: 1}},
		"a frame in grace": {series: stream, inGrace: true, want: Debt{Sites: atCorbel(SiteDebt{Others: 1}), Alone: 1}},
		"an output":        {series: output, want: Debt{Sites: atCorbel(SiteDebt{Others: 1})}},
		"a pack":           {series: frame.Series{Run: 1, Pass: frame.Prompt, Stream: frame.PackStream}, want: Debt{Sites: atCorbel(SiteDebt{Others: 1})}},
		"a file":           {series: frame.FileKey(frame.Sum{1}).Series(), want: Debt{Sites: atCorbel(SiteDebt{Others: 1})}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.hear()
			var h frame.Holding
			h.Marked[frame.Primary] = frame.SetOf(0)
			s.nodes["r0"].Hold(c.series, h)
			s.nodes["c0"].Hold(c.series, h)
			if c.inGrace {
				s.MergeRun(1, inventory.RunRecord{Deletion: inventory.Deletion{Step: 1, At: 1, InGrace: true}})
			}
			s.owes(4, Debt{})
			s.wipe("c0")
			s.owes(1, c.want)
		})
	}
}

// pinned is a frame that is saved at Ridgeway and in its buffer, while Corbel is dark.
func pinned(t *testing.T) *scene {
	s := newScene(t)
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.has("buffer", frame.Pinned, 0)
	s.has("r0", frame.Primary, 0)
	s.nodes["buffer"].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: inventory.Record{Saved: frame.SetOf(0)}}}})
	s.after(3, "known 1")
	s.owes(0, Debt{Sites: atCorbel(SiteDebt{Frames: 1})})
	return s
}

func TestASavedFrameIsAloneWithoutItsPin(t *testing.T) {
	s := pinned(t)
	s.boots["buffer"] = 0
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Frames: 1}), Alone: 1})
}

func TestABufferWithoutAStreamMustStayForItsPins(t *testing.T) {
	s := pinned(t)
	s.config.Node("buffer").Streams = nil
	s.boots["buffer"]++
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Frames: 1}), Left: map[string]int{"buffer": 1}})
}

func TestASavedFrameThatOnlyADarkSiteHasIsUnreachable(t *testing.T) {
	s := newScene(t)
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	s.after(4, "known 1")
	s.boots["c0"], s.boots["c1"] = 0, 0
	s.owes(1, Debt{})
	s.wipe("r0")
	s.owes(1, Debt{Sites: [2]SiteDebt{{Frames: 1}}, Unreachable: 1})
}

func TestASiteIsOwedEachContentOfAName(t *testing.T) {
	s := newScene(t)
	both := frame.Holding{Doubled: frame.SetOf(0)}
	both.Marked[frame.Primary] = frame.SetOf(0)
	s.nodes["r0"].Hold(stream, both)
	s.has("c0", frame.Primary, 0)
	s.owes(4, Debt{Sites: atCorbel(SiteDebt{Others: 1})})
	s.nodes["c0"].Hold(stream, both)
	s.owes(1, Debt{})
}

// Bug 969. Every output is on two stores of one site before the other site has it.
func TestANewOutputIsOnItsWay(t *testing.T) {
	s := newScene(t)
	s.hear()
	var h frame.Holding
	h.Marked[frame.Primary] = frame.SetOf(0)
	for _, store := range []string{"r0", "r1"} {
		s.nodes[store].Hold(frame.Series{Run: 1, Pass: frame.Prompt, Stream: "s"}, h)
	}
	s.owes(10, Debt{})
	s.owes(1, Debt{Sites: atCorbel(SiteDebt{Others: 1})})
}
