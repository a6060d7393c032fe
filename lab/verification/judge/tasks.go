package judge

import (
	"maps"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// A task is named by its pass, its group and its first frame.
type task struct {
	pass string
	record.Key
}

func (t task) String() string { return t.pass + "/" + t.Key.String() }

func (h *history) gathers(pass string) bool {
	return slices.ContainsFunc(h.Gathers, func(g record.Gather) bool { return g.Name == pass })
}

// tasks works out, from docs/passes.md and the run's length, every task of the gathering passes and its inputs in order.
// A raw frame is an input with no pass.
func (h *history) tasks() map[task][]task {
	frames, tasks := h.end.End.Frames, map[task][]task{}
	streamsOf, spanOf := map[string][]string{}, map[string]int{}
	for _, g := range h.Gathers {
		streams, step := slices.Sorted(maps.Keys(h.Streams)), 1
		if h.gathers(g.Input) {
			streams, step = streamsOf[g.Input], spanOf[g.Input]
		}
		groups, span := groupStreams(g.Groups, streams), g.Span
		if span == 0 {
			span = frames
		}
		streamsOf[g.Name], spanOf[g.Name] = slices.Sorted(maps.Keys(groups)), span
		for group, members := range groups {
			for first := 0; first < frames; first += span {
				t := task{g.Name, record.Key{Stream: group, Frame: first}}
				for _, stream := range members {
					for n := first; n < min(first+span, frames); n += step {
						tasks[t] = append(tasks[t], task{g.Input, record.Key{Stream: stream, Frame: n}})
					}
				}
			}
		}
	}
	return tasks
}

func groupStreams(patterns map[string][]string, streams []string) map[string][]string {
	groups := map[string][]string{}
	for _, stream := range streams {
		if patterns == nil {
			groups[stream] = []string{stream}
		}
		for group, list := range patterns {
			if slices.ContainsFunc(list, func(pattern string) bool { ok, _ := path.Match(pattern, stream); return ok }) {
				groups[group] = append(groups[group], stream)
			}
		}
	}
	return groups
}

// firstResults is each task's result as it was first listed.
func (h *history) firstResults() map[task]record.Result {
	first := map[task]record.Result{}
	for _, e := range slices.Backward(h.taskListings) {
		for _, r := range e.Listing.Results {
			first[task{e.Listing.Pass, r.Key}] = r
		}
	}
	return first
}

// eachTaskOutput visits every read that gave the output of a task, or its replacement.
func (h *history) eachTaskOutput(visit func(record.Event, task, *record.Output)) {
	for _, e := range h.taskReads {
		if e.Read.Output != nil {
			visit(e, task{e.Read.Pass, e.Read.Key}, e.Read.Output)
		}
	}
}

// taskResults: each task, and nothing else, has one result, whoever is asked and whenever. Every keeper lists it once, every
// follower gets it once, and both sites serve the same output, which is that of the attempt that won.
func taskResults(h *history, v *Verdict) {
	type view struct {
		who string
		task
	}
	tasks, first := h.tasks(), h.firstResults()
	listed, served, sums, readers := map[view]int{}, map[view]bool{}, map[task]string{}, slices.Clone(h.keepers)
	for _, e := range h.taskListings {
		l, reader := e.Listing, e.Listing.Keeper
		if l.Follower != "" {
			if reader = "follower " + l.Follower; !slices.Contains(readers, reader) {
				readers = append(readers, reader)
			}
		}
		for _, r := range l.Results {
			t := task{l.Pass, r.Key}
			same, was := r, first[t]
			same.Incomplete, same.ReplacedIn, same.Committed = was.Incomplete, was.ReplacedIn, was.Committed
			v.require(tasks[t] != nil && r.Status == "ok", e.To, "%s lists %s as %s, which is no task or should not fail", l.Keeper, t, r.Status)
			v.require(same == was && r.Committed.Equal(was.Committed), e.To, "%s lists %+v in pass %s, which was %+v", l.Keeper, r, l.Pass, was)
			if l.Final || l.Follower != "" {
				listed[view{reader, t}]++
			}
		}
	}
	for _, e := range h.taskReads {
		r, t := e.Read, task{e.Read.Pass, e.Read.Key}
		if r.Status != http.StatusOK || r.Redo != "" {
			continue
		}
		if sums[t] == "" {
			sums[t] = r.Sum
		}
		right := r.Output != nil && r.Output.Key == t.Key && r.Output.Pass == t.pass && r.Output.Attempt == first[t].Attempt
		v.require(right && r.Sum == sums[t], e.To, "%s gave other bytes for %s than those of attempt %s", r.Keeper, t, first[t].Attempt)
		if r.Final {
			served[view{h.Keepers[r.Keeper], t}] = true
		}
	}
	for t := range tasks {
		for _, reader := range readers {
			v.require(listed[view{reader, t}] == 1, h.end.To, "%s has %d results of %s", reader, listed[view{reader, t}], t)
		}
		for _, site := range h.sites {
			v.require(served[view{site, t}], h.end.To, "%s does not serve the output of %s", site, t)
		}
	}
}

// taskInputs: a program was told of just its task's inputs, in order. Each had the bytes that were sent, or that were committed as that output or its replacement.
func taskInputs(h *history, v *Verdict) {
	tasks, outputs := h.tasks(), map[task][]string{}
	for _, e := range slices.Concat(h.reads, h.replacements, h.taskReads) {
		if t := (task{e.Read.Pass, e.Read.Key}); t.pass != "" && e.Read.Status == http.StatusOK {
			outputs[t] = append(outputs[t], e.Read.Sum)
		}
	}
	h.eachTaskOutput(func(e record.Event, t task, o *record.Output) {
		named := slices.EqualFunc(o.Inputs, tasks[t], func(got record.Input, want task) bool { return got.Key == want.Key })
		if v.require(named, e.To, "%s was told of %v, and its inputs are %v", t, o.Inputs, tasks[t]); !named {
			return
		}
		for i, got := range o.Inputs {
			want := tasks[t][i]
			right := slices.Contains(outputs[want], got.Sum) || want.pass == "" && h.frame(want.Key).offered(got.Sum)
			v.require(right != (got.Missing != ""), e.To, "%s was given %+v as %s", t, got, want)
		}
	})
}

// taskMissing: a task does without an input only if that has failed, was lost or was overdue.
// Its result counts those,
// and in the end is marked as incomplete if, and only if, one of them has turned up, or it read, or did without, a result of which that is true.
func taskMissing(h *history, v *Verdict) {
	tasks, first, turnedUp := h.tasks(), h.firstResults(), map[task]bool{}
	readers := map[task][]task{}
	h.eachTaskOutput(func(e record.Event, t task, o *record.Output) {
		if e.Read.Redo != "" || len(o.Inputs) != len(tasks[t]) {
			return
		}
		missing := 0
		for i, got := range o.Inputs {
			if got.Missing == "" || got.Missing == "failed" {
				readers[tasks[t][i]] = append(readers[tasks[t][i]], t)
			}
			if got.Missing == "" {
				continue
			}
			missing++
			input, f := tasks[t][i], h.frame(got.Key)
			lost := got.Missing == "lost" && !h.gathers(input.pass) && h.mayHaveBeenLost(f, o.Started)
			failed := got.Missing == "failed" && f.results[input.pass].Status == "failed"
			unknown := got.Missing == "unknown" && h.mayHaveBeenOverdue(got.Frame, o.Started)
			v.require(lost || failed || unknown, e.To, "%s was told that %s is %s", t, input, got.Missing)
			turnedUp[t] = turnedUp[t] || lost && h.survived(f) || unknown && h.came(input)
		}
		v.require(first[t].Missing == missing, e.To, "%s did without %d inputs, and its result counts %d", t, missing, first[t].Missing)
	})
	for range h.Gathers { // no chain is longer
		for input, of := range readers {
			for _, t := range of {
				turnedUp[t] = turnedUp[t] || turnedUp[input]
			}
		}
	}
	for _, e := range h.taskListings {
		for _, r := range e.Listing.Results {
			t := task{e.Listing.Pass, r.Key}
			if e.Listing.Final || r.Incomplete {
				v.require(r.Incomplete == turnedUp[t], e.To, "%s lists %s as incomplete: %v; a missing input has turned up: %v", e.Listing.Keeper, t, r.Incomplete, turnedUp[t])
			}
		}
	}
}

// overdueAfter is a third of the deadline of the part that has tasks. They must wait for nearly half of it.
const overdueAfter = 20 * time.Second

// mayHaveBeenOverdue says whether some stream had sent a frame of this number long enough before some time.
func (h *history) mayHaveBeenOverdue(n int, at time.Time) bool {
	for stream := range h.Streams {
		f := h.frame(record.Key{Stream: stream, Frame: n})
		if len(f.puts) > 0 && at.Sub(f.puts[0].From) >= overdueAfter {
			return true
		}
	}
	return false
}

// came says whether an input could be read in the end. Every task of a gathering pass gets an output.
func (h *history) came(input task) bool {
	if h.gathers(input.pass) {
		return true
	}
	f := h.frame(input.Key)
	return h.survived(f) && f.results[input.pass].Status != "failed"
}

// mayHaveBeenLost says whether a frame could rightly have had a loss record at some time. If it survives, it must have come so late
// that there was time for one, and not so long before then that the keeper would have heard.
func (h *history) mayHaveBeenLost(f *frame, at time.Time) bool {
	put, taken := f.first(func(put record.Event) bool { return acknowledged(put) && !h.mayBeDestroyed(f, put) })
	if !h.survived(f) {
		return true
	} else if !taken {
		return len(f.puts) > 1
	}
	due := put.From
	for stream := range h.Streams {
		if beside := h.frame(record.Key{Stream: stream, Frame: f.Frame}); len(beside.puts) > 0 && beside.puts[0].From.Before(due) {
			due = beside.puts[0].From
		}
	}
	unheard := put.To.Add(inTransit).After(at) || h.faulty(record.Span{From: put.From, To: at}, anyFault)
	return put.To.After(due.Add(overdueAfter)) && unheard
}

// taskFiles: every task found its pass's files, with their bytes.
func taskFiles(h *history, v *Verdict) {
	h.eachTaskOutput(func(e record.Event, t task, o *record.Output) {
		g := h.Gathers[slices.IndexFunc(h.Gathers, func(g record.Gather) bool { return g.Name == t.pass })]
		v.require(maps.Equal(o.Files, g.Files), e.To, "%s had the files %v, and its pass has %v", t, o.Files, g.Files)
	})
}

// bundles: both sites have the same bundles. Each frame is in just one, with the bytes that the site serves, or is listed there as lost.
func bundles(h *history, v *Verdict) {
	if len(h.Gathers) == 0 {
		return
	}
	type place struct {
		site string
		record.Key
	}
	const lost = "lost"
	sums, found := map[string]map[string]string{}, map[place][]string{}
	for _, site := range h.sites {
		sums[site] = map[string]string{}
	}
	for _, e := range h.bundles {
		b, site := e.Bundle, h.Keepers[e.Bundle.Keeper]
		v.require(b.Flaw == "", e.To, "%s at %s: %s", b.Path, b.Keeper, b.Flaw)
		sums[site][b.Path] = b.Sum
		add := func(n int, what string) {
			p := place{site, record.Key{Stream: b.Stream, Frame: n}}
			found[p] = append(found[p], what)
		}
		for n, sum := range b.Members {
			add(n, sum)
		}
		for _, r := range b.Lost {
			for n := r.From; n < r.To; n++ {
				add(n, lost)
			}
		}
	}
	for _, site := range h.sites {
		v.require(maps.Equal(sums[site], sums[h.sites[0]]), h.end.To, "%s has the bundles %v, and %s has %v", site, sums[site], h.sites[0], sums[h.sites[0]])
		for _, f := range h.frames {
			want, got := lost, found[place{site, f.Key}]
			if h.survived(f) || !f.saved.IsZero() {
				want = f.at(site)
			}
			v.require(slices.Equal(got, []string{want}), h.end.To, "%s is %v in the bundles of %s, and should be %q", f.Key, got, site, want)
		}
	}
}
