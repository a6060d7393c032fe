package judge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// gather gives the run a pass over pairs of frames, with a file, and a pass over all of its outputs. Then it fetches the run's one bundle.
func (s *story) gather() {
	files := map[string]string{"gains": "gains"}
	s.events[0].Plan.Gathers = []record.Gather{{Name: "pairs", Groups: map[string][]string{"g": {"*"}}, Span: 2, Files: files}, {Name: "whole", Input: "pairs"}}
	raw := func(n int) record.Input { return record.Input{Key: key(n), Sum: sum(n)} }
	lost := func(n int) record.Input { return record.Input{Key: key(n), Missing: "lost"} }
	pair := func(n int) record.Input {
		return record.Input{Key: record.Key{Stream: "g", Frame: n}, Sum: fmt.Sprint("pairs", n)}
	}
	for _, keeper := range []string{rw, cb} {
		add := func(pass string, n, missing int, files map[string]string, inputs ...record.Input) record.Result {
			r := record.Result{Key: pair(n).Key, Status: "ok", Attempt: "winner", Missing: missing}
			output := &record.Output{Key: r.Key, Pass: pass, Attempt: r.Attempt, Inputs: inputs, Files: maps.Clone(files), Started: at(79)}
			s.add(82, record.Event{Read: &record.Read{Key: r.Key, Keeper: keeper, Pass: pass, Final: true, Status: 200, Sum: fmt.Sprint(pass, n), Output: output}})
			return r
		}
		pairs := []record.Result{add("pairs", 0, 0, files, raw(0), raw(1)), add("pairs", 2, 1, files, raw(2), lost(3)), add("pairs", 4, 1, files, lost(4))}
		whole := []record.Result{add("whole", 0, 0, nil, pair(0), pair(2), pair(4))}
		s.add(83, record.Event{Listing: &record.Listing{Keeper: keeper, Pass: "pairs", Final: true, Results: pairs}})
		s.add(84, record.Event{Listing: &record.Listing{Keeper: keeper, Pass: "whole", Final: true, Results: whole}})
		s.add(85, record.Event{Bundle: &record.Bundle{Keeper: keeper, Path: "bundle", Stream: "s", Sum: "tar",
			Members: map[int]string{0: sum(0), 1: sum(1), 2: sum(2)}, Lost: record.Ranges{{From: 3, To: 5}}}})
	}
}

func (s *story) pairs(keeper string) *record.Listing { return s.listing(keeper, 83).Listing }

func (s *story) bundle(keeper string) *record.Bundle {
	return s.find(func(e record.Event) bool { return e.Bundle != nil && e.Bundle.Keeper == keeper }).Bundle
}

// doWithoutFrame1 has the first pair say, in every place, that it did without a frame which was sent on time and is saved.
func (s *story) doWithoutFrame1() {
	for _, keeper := range []string{rw, cb} {
		s.audit(keeper, "pairs", 0).Output.Inputs[1] = record.Input{Key: key(1), Missing: "lost"}
		r := &s.pairs(keeper).Results[0]
		r.Missing, r.Incomplete = 1, true
	}
}

var taskBreaches = []breach{
	{"task-results", "the sites name different attempts", func(s *story) { s.pairs(cb).Results[1].Attempt = "rival" }},
	{"task-results", "a task has no result", func(s *story) { s.pairs(cb).Results = s.pairs(cb).Results[1:] }},
	{"task-results", "a task has two results", func(s *story) { s.pairs(cb).Results = slices.Repeat(s.pairs(cb).Results, 2) }},
	{"task-results", "a result is of no task", func(s *story) {
		s.pairs(cb).Results = append(s.pairs(cb).Results, record.Result{Key: record.Key{Stream: "g", Frame: 1}, Status: "ok"})
	}},
	{"task-results", "a follower misses a result", func(s *story) {
		s.add(86, record.Event{Listing: &record.Listing{Keeper: cb, Pass: "pairs", Follower: "f", Results: s.pairs(cb).Results[1:]}})
	}},
	{"task-results", "a loser's output is served", func(s *story) { s.audit(cb, "pairs", 2).Output.Attempt = "rival" }},
	{"task-results", "a site lacks an output", func(s *story) { s.audit(cb, "whole", 0).Status = 404 }},
	{"task-inputs", "an input has another frame's bytes", func(s *story) { s.audit(cb, "pairs", 0).Output.Inputs[1].Sum = sum(0) }},
	{"task-inputs", "an input is a loser's output", func(s *story) { s.audit(cb, "whole", 0).Output.Inputs[1].Sum = "rival" }},
	{"task-inputs", "the inputs are out of order", func(s *story) { slices.Reverse(s.audit(cb, "whole", 0).Output.Inputs) }},
	{"task-inputs", "a lost input is not named", func(s *story) { o := s.audit(cb, "pairs", 2).Output; o.Inputs = o.Inputs[:1] }},
	{"task-missing", "a saved frame is called lost", (*story).doWithoutFrame1},
	{"task-missing", "a lost frame is called failed", func(s *story) { s.audit(cb, "pairs", 4).Output.Inputs[0].Missing = "failed" }},
	{"task-missing", "a later pass does not wait", func(s *story) { s.audit(cb, "pairs", 4).Output.Inputs[0].Missing = "unknown" }},
	{"task-missing", "a missing input is not counted", func(s *story) { s.pairs(rw).Results[1].Missing, s.pairs(cb).Results[1].Missing = 0, 0 }},
	{"task-missing", "a whole result is marked", func(s *story) { s.pairs(cb).Results[0].Incomplete = true }},
	{"task-missing", "an input turns up, and its result is not marked", func(s *story) {
		s.put(56, 4, 10, 0)
		s.put(80, 4, 10, 201)
		s.add(81, record.Event{Read: &record.Read{Key: key(4), Keeper: rw, Local: true, Final: true, Status: 200, Sum: sum(4)}})
	}},
	{"task-missing", "a result that read an incomplete one is not marked", func(s *story) {
		s.put(56, 4, 10, 0)
		s.put(80, 4, 10, 201)
		s.add(81, record.Event{Read: &record.Read{Key: key(4), Keeper: rw, Local: true, Final: true, Status: 200, Sum: sum(4)}})
		s.pairs(rw).Results[2].Incomplete, s.pairs(cb).Results[2].Incomplete = true, true
	}},
	{"task-files", "a file has other bytes", func(s *story) { s.audit(cb, "pairs", 2).Output.Files["gains"] = "older" }},
	{"task-files", "a file is not there", func(s *story) { s.audit(cb, "pairs", 2).Output.Files = nil }},
	{"bundles", "the sites' bundles differ", func(s *story) { s.bundle(cb).Sum = "other" }},
	{"bundles", "a bundle is not as listed", func(s *story) { s.bundle(cb).Flaw = "short" }},
	{"bundles", "a saved frame is left out", func(s *story) { delete(s.bundle(cb).Members, 1) }},
	{"bundles", "a frame has other bytes", func(s *story) { s.bundle(cb).Members[1] = sum(2) }},
	{"bundles", "a saved frame is listed as lost", func(s *story) { delete(s.bundle(cb).Members, 2); s.bundle(cb).Lost[0].From = 2 }},
	{"bundles", "a gap is silent", func(s *story) { s.bundle(cb).Lost = nil }},
}
