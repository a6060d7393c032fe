package archiving

import (
	"fmt"
	"slices"
	"testing"
)

// Bug 2014, and what was left of bug 1633.
func TestFramesInOneLocationAreEvictedLastOfAll(t *testing.T) {
	for name, test := range map[string]struct {
		site  site
		evict string
	}{
		"crowded":           {siteOf(0.8, 74, owed, read), "2"},
		"over the brim":     {siteOf(0.8, 78, owed, read), "21"},
		"for a recall":      {siteOf(0.8, 65, owed, evicted(recalled(6))), ""},
		"a parity needs it": {siteOf(0.8, 89, grouped), ""},
	} {
		var evict string
		for _, r := range test.site.toEvict() {
			evict += fmt.Sprint(r.id)
		}
		if evict != test.evict {
			t.Errorf("%s: it evicts %q, not %q", name, evict, test.evict)
		}
	}
	s := siteOf(0.8, 88, owed)
	s.runs[0].streams = slices.Repeat(s.runs[0].streams, 3)
	if streams := s.toEvict()[0].streams; len(streams) != 1 {
		t.Errorf("%d streams are evicted, where one makes the room", len(streams))
	}
}

// Bug 2313.
func TestOnlyPassesThatCanGoOnHoldUpARecall(t *testing.T) {
	by := func(pass string) func(*stream) {
		return func(st *stream) { read(st); st.readers = []string{pass} }
	}
	for name, test := range map[string]struct {
		change   func(*run)
		pass     string
		recalled bool
	}{
		"they go on":           {func(*run) {}, "sound", false},
		"they are stalled":     {func(r *run) { r.stalled = []string{"first"} }, "sound", true},
		"its own is stalled":   {func(r *run) { r.stalled = []string{"first"} }, "first", false},
		"they wait themselves": {func(r *run) { r.waits = true }, "first", true},
	} {
		s := siteOf(0.8, 0, by("first"), by("first"), by("first"), evicted(by(test.pass)))
		for i := range 3 {
			test.change(&s.runs[i])
		}
		if recalled := !s.toRecall()[0].noRoom; recalled != test.recalled {
			t.Errorf("%s: it is recalled: %t", name, recalled)
		}
	}
}

// Bug 3129. Another run is begun while the archive keeps one waiting.
func TestEvictionsThatOverlapShareTheMargin(t *testing.T) {
	if s := siteOf(0.8, 78, owed, owed); total(s.toEvict(), stored) > 10 {
		t.Error("each run that is in one location may give up the whole excess")
	}
	s := siteOf(0.8, 68, owed, owed, owed)
	if s.runs[0].heldUp = true; len(s.toEvict()) != 2 {
		t.Errorf("one run is held up, and %d are due", len(s.toEvict()))
	}
	var proven []*shipment
	for _, r := range siteOf(0.8, 0, owed, owed, idle).runs {
		proven = append(proven, &shipment{finding: finding{stream: r.streams[0], frees: true}})
	}
	for excess, want := range map[int64]int{-7: 1, 3: 2, 13: 3} {
		if got := len(withinExcess(proven, excess)); got != want {
			t.Errorf("the excess is %d by now, and %d streams go", excess, got)
		}
	}
}

// Bug 3563.
func TestAnUnfinishedEvictionCountsAsRoomUntilTheStoresArePressed(t *testing.T) {
	refused := func(st *stream) { st.archived.Evicted = true }
	for others, want := range map[int64]int{55: 1, 65: 3} {
		if due := len(siteOf(0.8, others, refused, idle, read).toEvict()); due != want {
			t.Errorf("the stores are %d%% full, and %d runs are due", others+30, due)
		}
	}
}
