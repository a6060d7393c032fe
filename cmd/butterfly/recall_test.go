package main

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 2006.
func TestOnlyAWholeRunIsCalledArchived(t *testing.T) {
	type counts = map[string]int
	for want, r := range map[string]client.Run{
		", archived":     {Settled: true, Saved: 40, Archived: counts{"a": 40, "b": 40}},
		", evicted at b": {Settled: true, Saved: 40, Archived: counts{"a": 40, "b": 40}, Evicted: counts{"b": 40}},
		", archived at a, 5 of 40 frames in b's archive": {Settled: true, Saved: 40, Archived: counts{"a": 40, "b": 5}},
		", archived at a, 5 of 40 frames evicted at a": {
			Settled: true, Saved: 40, Archived: counts{"a": 40}, Evicted: counts{"a": 5},
		},
		", 30 of 40 frames in a's archive": {Saved: 30, Held: 10, Archived: counts{"a": 30}},
	} {
		if r.Known = 40; archiveState(r) != want {
			t.Errorf("it says %q, not %q", archiveState(r), want)
		}
	}
}
