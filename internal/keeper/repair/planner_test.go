package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var (
	raw     = frame.Series{Run: 3, Stream: "s"}
	outputs = raw.InPass(frame.Prompt)
)

// A story is Ridgeway's planner, with a buffer and two stores at each site. In this run the first frames' home is r0.
type story struct {
	*testing.T
	planner           *Planner
	config            *cluster.Config
	view              *catalog.View
	now               time.Time
	committed, wanted frame.Set
	late              string // a node whose answer is still on its way
}

func newStory(t *testing.T, moreStores ...string) *story {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}, StoreGrace: time.Minute, Nodes: []*cluster.Node{
		{Name: "buffer", Location: cluster.Readout, Role: cluster.Buffer, Streams: []string{"s"}},
		{Name: "r0", Location: "ridgeway", Role: cluster.Store}, {Name: "r1", Location: "ridgeway", Role: cluster.Store},
		{Name: "c0", Location: "corbel", Role: cluster.Store}, {Name: "c1", Location: "corbel", Role: cluster.Store},
	}}
	for _, name := range moreStores {
		config.Nodes = append(config.Nodes, &cluster.Node{Name: name, Location: "ridgeway", Role: cluster.Store})
	}
	s := &story{T: t, config: config, view: catalog.NewView(config, "ridgeway"), now: time.Unix(1000, 0)}
	s.planner = NewPlanner(s.view, config, s)
	for _, source := range s.view.Sources() {
		s.view.Hear(s.now, source, inventory.Update{Boot: 1})
	}
	return s
}

func (s *story) Final(frame.Series) frame.Set { return s.committed }

func (s *story) Wanted(_ frame.Series, frames frame.Set) frame.Set { return frames.Intersect(s.wanted) }

func (s *story) source(node string) *catalog.Source { return s.view.Source(s.config.Node(node)) }

// has replaces all that a node has of a series.
func (s *story) has(node string, series frame.Series, mark frame.Mark, numbers ...uint32) {
	entry := inventory.Entry{Series: series}
	entry.Holding.Marked[mark] = frame.SetOf(numbers...)
	s.view.Hear(s.now, s.source(node), inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
}

// plans lets time pass, and expects these requests and no others to begin meanwhile.
func (s *story) plans(d time.Duration, want ...string) (requests []Request) {
	s.Helper()
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
		for _, source := range s.view.Sources() {
			if source.Up && source.Name != s.late {
				s.view.Hear(s.now, source, inventory.Update{Boot: 1})
			}
		}
		for _, name := range s.view.Changed() {
			s.planner.Changed(name)
		}
		requests = append(requests, s.planner.Plan(s.now, func(frame.Series) bool { return true })...)
	}
	var got []string
	for _, t := range requests {
		names := [kinds]string{
			"fetch",
			"stranded",
			"fetch recent",
			"later",
			"restore",
			"double",
			"drop",
			"decide",
			Redouble: "double",
		}
		text := fmt.Sprint(names[t.Kind], " ", t.Frames, " at ", t.To.Name)
		if t.Kind != Drop {
			text += " as " + t.Mark.String()
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the plan is %q, want %q", got, want)
	}
	return requests
}

const aWhile = 5 * time.Second

func TestAnExtraCopyThatIsHeardOfFirstIsNotMadePrimary(t *testing.T) {
	s := newStory(t)
	s.late = "r0"
	s.has("r1", raw, frame.Extra, 0)
	s.plans(aWhile)
	s.late = ""
	s.has("r0", raw, frame.Primary, 0)
	s.plans(aWhile)
}

func TestAFrameIsFetchedOnceItsBufferHasLetItGo(t *testing.T) {
	s := newStory(t)
	s.has("buffer", raw, frame.Unpinned, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.plans(aWhile)
	s.has("buffer", raw, frame.Released, 0)
	fetch := s.plans(aWhile, "fetch recent 0 at r0 as primary")[0]

	s.planner.Finished(s.now, fetch, true)
	fetch = s.plans(aWhile, "fetch recent 0 at r1 as primary")[0]
	s.planner.Finished(s.now, fetch, false)
	s.has("r1", raw, frame.Primary, 0)
	if s.plans(aWhile); len(s.planner.series) > 0 {
		t.Error("the planner keeps a series that needs nothing")
	}
}

func TestAKeeperTakesOverTheFetchesOfOneThatIsDown(t *testing.T) {
	s := newStory(t, "r2", "r3")
	s.has("c0", raw, frame.Primary, slices.Collect(frame.Span(0, 2000).All())...)
	s.planner.Changed(raw)
	s.planner.Keepers(2)
	fetches := func() int { // the newest frames have a budget of their own
		return len(slices.DeleteFunc(s.planner.Plan(s.now, func(frame.Series) bool { return true }), func(r Request) bool { return r.Kind != Fetch }))
	}
	share := fetches()
	s.planner.Keepers(1)
	if more := fetches(); share == 0 || more != share {
		t.Errorf("its own share is %d fetches, and it takes over %d", share, more)
	}
}

func TestAFrameThatNobodyProcessesOvertakesBackfill(t *testing.T) {
	s := newStory(t)
	s.wanted = frame.SetOf(1)
	s.has("c0", raw, frame.Primary, 0, 1)
	s.plans(aWhile, "fetch recent 0 at r0 as primary", "fetch recent 1 at r0 as primary", "stranded 1 at r0 as primary")
}

func TestAnExtraCopyLastsUntilTheOtherSiteAnswersWithItsOwn(t *testing.T) {
	s := newStory(t)
	s.has("r0", raw, frame.Primary, 0)
	s.plans(patience / 2)
	s.planner.Finished(s.now, s.plans(aWhile, "double 0 at r1 as extra")[0], false)
	s.has("r1", raw, frame.Extra, 0)
	s.plans(aWhile)

	s.has("c0", raw, frame.Primary, 0)
	s.view.Miss(s.now, s.source("c0"))
	s.plans(aWhile)
	s.has("c0", raw, frame.Primary, 0)
	s.plans(aWhile, "drop 0 at r1")
}

func TestASilentStoreIsReplacedOnlyAfterItsGrace(t *testing.T) {
	s := newStory(t)
	s.has("r0", raw, frame.Primary, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.view.Miss(s.now, s.source("r0"))
	s.plans(s.config.StoreGrace + time.Second)
	s.view.Miss(s.now, s.source("r0"))
	s.plans(aWhile, "fetch recent 0 at r1 as primary")
}

func TestAnExtraCopyTakesTheWipedPrimarysPlace(t *testing.T) {
	s := newStory(t)
	s.has("r1", raw, frame.Extra, 0)
	s.has("c0", raw, frame.Primary, 0)
	s.plans(aWhile, "restore 0 at r1 as primary")
}

// The series was once forgotten when the first of these ended, and the end of the second crashed the keeper.
func TestTwoStoresHearOfOneWinner(t *testing.T) {
	s := newStory(t)
	s.has("r0", outputs, frame.Pending, 0)
	s.has("r1", outputs, frame.Pending, 0)
	s.plans(aWhile)
	s.committed = frame.SetOf(0)
	decides := s.plans(aWhile, "decide 0 at r0 as primary", "decide 0 at r1 as extra")

	s.has("r0", outputs, frame.Primary, 0)
	s.has("r1", outputs, frame.Extra, 0)
	for _, request := range decides {
		s.planner.Finished(s.now, request, false)
		s.plans(aWhile)
	}
	if len(s.planner.series) > 0 || s.planner.inFlight != [kinds]int{} {
		t.Errorf("the planner is left with %d series and %v requests", len(s.planner.series), s.planner.inFlight)
	}
}

func TestTheHomesOutputBecomesThePrimary(t *testing.T) {
	s := newStory(t)
	const next = 16 // its home is r1
	s.committed = frame.SetOf(next)
	s.has("r0", outputs, frame.Pending, next)
	s.has("r1", outputs, frame.Pending, next)
	s.plans(aWhile, "decide 16 at r1 as primary", "decide 16 at r0 as extra")
}

// A buffer that has a frame makes its copies, but it may be unable to: it may not reach this site, or not know its stores.
func TestAFrameThatStaysInABufferIsFetchedInTheEnd(t *testing.T) {
	s := newStory(t)
	s.has("buffer", raw, frame.Pinned, 0, 1)
	s.has("c0", raw, frame.Primary, 0)
	s.plans(aWhile)
	requests := s.plans(time.Minute, "fetch 0 at r0 as primary", "fetch 1 at r0 as primary")
	if from := fmt.Sprint(requests[0].From.Name, " ", requests[1].From.Name); from != "c0 buffer" {
		t.Errorf("they come from %s", from)
	}
}

// repairs plays the planner for a minute against stores that refuse some requests, and returns the first request that succeeds.
func (s *story) repairs(refused func(Request) bool) Request {
	s.Helper()
	for range 600 {
		s.now = s.now.Add(100 * time.Millisecond)
		for _, name := range s.view.Changed() {
			s.planner.Changed(name)
		}
		for _, t := range s.planner.Plan(s.now, func(frame.Series) bool { return true }) {
			if !refused(t) {
				return t
			}
			s.planner.Finished(s.now, t, true)
		}
	}
	s.Fatal("repair has stalled")
	return Request{}
}

func TestRepairGetsPastAnyNumberOfStoresThatRefuse(t *testing.T) {
	s := newStory(t, "r2", "r3", "r4", "r5", "r6", "r7")
	s.has("c0", raw, frame.Primary, 0)
	s.repairs(func(t Request) bool { return t.To.Name != "r7" })
}

func TestRepairGetsPastASourceThatFails(t *testing.T) {
	for _, bad := range []string{"c0", "c1"} {
		s := newStory(t)
		s.has("c0", raw, frame.Primary, 0)
		s.has("c1", raw, frame.Extra, 0)
		s.repairs(func(t Request) bool { return t.From.Name == bad })
	}
}

func TestAFullStoreIsNotAsked(t *testing.T) {
	s := newStory(t)
	entry := inventory.Entry{Series: raw, Holding: frame.Holding{Bytes: 50}}
	entry.Holding.Marked[frame.Primary] = frame.SetOf(0)
	s.view.Hear(s.now, s.source("c0"), inventory.Update{Boot: 1, Entries: []inventory.Entry{entry}})
	s.view.Hear(s.now, s.source("r0"), inventory.Update{Boot: 1, Gauges: inventory.Gauges{Used: 990, Capacity: 1000}})
	s.view.Hear(s.now, s.source("r1"), inventory.Update{Boot: 1, Gauges: inventory.Gauges{Used: 0, Capacity: 1000}})
	if request := s.repairs(func(Request) bool { return false }); request.To.Name != "r1" {
		t.Errorf("it asked %s", request.To.Name)
	}
}

func TestTheNewestFramesOfAnOpenRunGoAheadOfOlderDebt(t *testing.T) {
	s := newStory(t)
	s.has("c0", raw, frame.Primary, slices.Collect(frame.Span(0, 2000).All())...)
	s.planner.Changed(raw)
	var ahead frame.Set
	for _, request := range s.planner.Plan(s.now, func(frame.Series) bool { return true }) {
		if request.Rank() < link.Backfill {
			ahead = ahead.Union(request.Frames)
		}
	}
	if !ahead.Equal(frame.Span(2000-recentFrames, 2000)) {
		t.Errorf("frames %s go ahead", ahead)
	}
}

func TestAFrameThatItsBufferLetsGoLateStillGoesAheadOfOlderDebt(t *testing.T) {
	s := newStory(t)
	s.has("r0", raw, frame.Primary, slices.Collect(frame.Span(1, 100).All())...)
	s.has("c0", raw, frame.Primary, slices.Collect(frame.Span(0, 100).All())...)
	s.has("buffer", raw, frame.Unpinned, 0)
	s.plans(aWhile)
	s.has("buffer", raw, frame.Released, 0)
	s.plans(aWhile, "fetch recent 0 at r0 as primary")
}

func TestALaterPassesOutputsDoNotUseUpTheFetchesOfFrames(t *testing.T) {
	s, all := newStory(t), slices.Collect(frame.Span(0, 2000).All())
	for _, want := range []link.Rank{link.Background, link.Backfill} {
		series := map[link.Rank]frame.Series{link.Background: raw.InPass("later"), link.Backfill: raw}[want]
		s.has("c0", series, frame.Primary, all...)
		s.planner.Changed(series)
		requests := s.planner.Plan(s.now, func(frame.Series) bool { return true })
		if !slices.ContainsFunc(requests, func(r Request) bool { return r.Series == series && r.Rank() == want }) {
			t.Errorf("nothing of %s is fetched at rank %d", series, want)
		}
	}
}

func TestAFrameThatWorkersWaitForDoesNotWaitOutASilentStoresGrace(t *testing.T) {
	s := newStory(t)
	s.config.Deadline, s.wanted = 40*time.Second, frame.SetOf(1)
	s.has("r0", raw, frame.Primary, 0, 1)
	s.has("c0", raw, frame.Primary, 0, 1)
	s.view.Miss(s.now, s.source("r0"))
	s.plans(s.config.Deadline / 10) // it may only be restarting
	s.plans(s.config.Deadline/4, "stranded 1 at r1 as primary")
}

func TestEachSiteKeepsAPackOnTwoStores(t *testing.T) {
	s, packs := newStory(t, "r2"), frame.Series{Pass: frame.Prompt, Stream: frame.PackStream}
	s.has("r0", packs, frame.Primary, 0)
	s.has("c0", packs, frame.Primary, 0)
	s.planner.Finished(s.now, s.plans(aWhile, "double 0 at r1 as primary")[0], false)
	s.has("r1", packs, frame.Primary, 0)
	s.plans(aWhile)
	s.view.Miss(s.now, s.source("r1"))
	s.plans(s.config.StoreGrace + time.Second)
	s.view.Miss(s.now, s.source("r1"))
	s.plans(aWhile, "double 0 at r2 as primary")
}
