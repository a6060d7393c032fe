package judge

import (
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// logEvents has the follower get one event a second from second 81 on, and each keeper list them all.
func (s *story) logEvents() {
	entries := []record.Entry{
		{Cursor: "a", Kind: "run_opened"},
		{Cursor: "b", Kind: "keeper_started"},
		{Cursor: "c", Kind: "run_ended", Frames: 5},
		{Cursor: "d", Kind: "run_settled", Frames: 2},
		{Cursor: "e", Kind: "pass_complete", Pass: "prompt", Results: 3},
	}
	for i, e := range entries {
		s.add(81+i, record.Event{Log: &record.Log{Keeper: rw, Status: 200, Entries: []record.Entry{e}}})
	}
	for _, keeper := range []string{rw, cb} {
		listed := slices.Clone(entries)
		s.add(90, record.Event{Log: &record.Log{Keeper: keeper, Status: 200, Final: true, Entries: listed}})
	}
}

func (s *story) log(keeper string, second int) *record.Log {
	return s.find(func(e record.Event) bool {
		return e.Log != nil && e.Log.Keeper == keeper && e.To.Equal(at(second))
	}).Log
}

var eventBreaches = []breach{
	{"events", "the follower misses an event", func(s *story) { s.log(rw, 82).Entries = nil }},
	{"events", "the follower misses the last event", func(s *story) { s.log(rw, 85).Entries = nil }},
	{"events", "an event comes twice", func(s *story) { s.log(rw, 82).Entries = s.log(rw, 90).Entries[:2] }},
	{"events", "a cursor lapses", func(s *story) { s.add(86, record.Event{Log: &record.Log{Status: 410}}) }},
	{"events", "a keeper has another event", func(s *story) { s.log(cb, 90).Entries[1].Kind = "verdict_changed" }},
	{"events", "a keeper gives no log", func(s *story) { s.log(cb, 90).Entries = nil }},
	{"events", "a loss is not counted", func(s *story) { s.lose(1, rw, cb) }},
}
