package inventory

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

func TestAnInventoryComesWholeInPages(t *testing.T) {
	inv := New()
	for run := range uint64(2*pageSize + 1) {
		inv.Hold(frame.Series{Run: run, Stream: "s"}, frame.Holding{Bytes: 1})
	}
	u := inv.Since(0)
	inv.Hold(frame.Series{Stream: "s"}, frame.Holding{Bytes: 2}) // changes between two pages
	entries := u.Entries
	for u.More {
		u = inv.Since(u.Version)
		entries = append(entries, u.Entries...)
	}
	if last := entries[len(entries)-1]; len(entries) != 2*pageSize+2 || last.Holding.Bytes != 2 {
		t.Fatalf("got %d entries, the last %+v", len(entries), last)
	}
}
