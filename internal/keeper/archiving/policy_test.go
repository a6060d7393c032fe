package archiving

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var ten = frame.Span(0, 10)

// siteOf has room for 100 bytes, and a settled run of ten for each change. They are copied and in the stores.
func siteOf(evictAbove float64, others int64, changes ...func(*stream)) site {
	s := site{hasArchive: true, evictAbove: evictAbove, capacity: 100, used: others, otherHeard: true}
	for i, change := range changes {
		st := stream{frameSize: 1, saved: ten, stored: ten, archived: inventory.Archived{Frames: ten}}
		change(&st)
		s.used += st.bytes(st.stored)
		r := run{id: uint64(i + 1), ended: true, settled: true, begun: true, streams: []stream{st}}
		s.runs = append(s.runs, r)
	}
	return s
}

func idle(*stream)        {}
func pinned(st *stream)   { st.pinned = true }
func read(st *stream)     { st.unread, st.awaited = true, true }
func uncopied(st *stream) { st.archived.Frames = nil }
func grouped(st *stream)  { st.grouped = true }
func owed(st *stream)     { st.owed = ten }

func recalled(at int64) func(*stream) { return func(st *stream) { st.recalled = at } }

func evicted(also func(*stream)) func(*stream) {
	return func(st *stream) {
		st.stored, st.archived.Evicted = nil, true
		also(st)
	}
}

func TestWhatIsEvictedAndRecalled(t *testing.T) {
	spent := func(st *stream) { st.recalled, st.archived.Spent = 5, 5 }
	for name, test := range map[string]struct {
		site          site
		evict, recall string
	}{
		"below the mark":                  {siteOf(0.5, 0, idle, idle), "", ""},
		"above it":                        {siteOf(0.5, 0, pinned, read, uncopied, owed, recalled(5), idle), "6", ""},
		"a parity needs it":               {siteOf(0, 0, grouped, idle), "2", ""},
		"crowded":                         {siteOf(0.5, 40, pinned, read, recalled(6), recalled(5), idle), "5432", ""},
		"a later recall makes room":       {siteOf(0.8, 55, recalled(5), read, evicted(recalled(6))), "1", ""},
		"an earlier one does not":         {siteOf(0.8, 65, recalled(6), evicted(recalled(5))), "", ""},
		"nor one that could never fit":    {siteOf(0.8, 65, pinned, evicted(recalled(5))), "", ""},
		"a recall is spent by eviction":   {siteOf(0, 0, evicted(spent)), "", ""},
		"pins, passes and debts recall":   {siteOf(0, 0, evicted(pinned), evicted(read), evicted(owed)), "", "123"},
		"passes have a third of the room": {siteOf(0.8, 0, read, read, read, evicted(read)), "", ""},
	} {
		ids := func(runs []run) (text string) {
			for _, r := range runs {
				if !r.noRoom {
					text += fmt.Sprint(r.id)
				}
			}
			return text
		}
		evict, recall := ids(test.site.toEvict()), ids(test.site.toRecall())
		if evict != test.evict || recall != test.recall {
			t.Errorf("%s: it evicts %q and recalls %q, not %q and %q", name, evict, recall, test.evict, test.recall)
		}
	}
}

func TestARunThatCannotSettleIsCopiedAllTheSame(t *testing.T) {
	s := siteOf(0.8, 0, uncopied)
	s.runs[0].settled = false
	for _, s.anySilent = range []bool{false, true} {
		if due := len(s.toCopy()) > 0; due != s.anySilent {
			t.Errorf("a machine is silent: %t; the run is copied: %t", s.anySilent, due)
		}
	}
}
