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
