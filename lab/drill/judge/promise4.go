package judge

import (
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// oneResultInTime checks promise 4: each saved frame gets exactly one committed
// result per pass, within the deadline. During a partition results may be
// delayed, but are never duplicated.
func (c *Case) oneResultInTime() {
	for _, key := range c.strays {
		c.broken(4, "there is a result for %s, which is no frame of any pass that was begun", key)
	}
	for _, run := range c.plan.Runs {
		for i, pass := range c.plan.Passes(run.Number) {
			c.judgePass(run, i, pass)
		}
	}
	c.listingsAgree()
	c.spotOutputsAgree()
}

func (c *Case) judgePass(run workload.Run, index int, pass string) {
	var began moment
	if pass != frame.Prompt {
		if began = c.agreed(history.BeginPass, run.Number, pass); began == never {
			if c.endsWhole() {
				c.broken(4, "no site ever agreed to begin pass %s over run %d", pass, run.Number)
			}
			return
		}
	}
	whole, excused := c.endsWhole(), c.excused()
	for _, s := range c.seriesOf(run) {
		for i := range s.fates {
			f := &s.fates[i]
			r := &f.results[index]
			c.resultIsInTime(f, r, pass, max(began, f.closed), excused)
			if len(r.lines) > 0 {
				c.resultIsOneAndRight(f, r)
				c.outputIsReadable(f, r, whole)
			}
		}
	}
}

// excused is the scenario's own spans. One that reaches the scenario's end goes
// on for ever if a fault does.
func (c *Case) excused() spans {
	var all []span
	for _, s := range c.scenario.Expect.Excused {
		if s.To >= c.scenario.Calm() && c.anyAt(theEnd, func(f *fault) bool { return f.stops() || f.ofLinks() || f.strikesWorkers() }) {
			s.To = never
		}
		all = append(all, span{s.From, s.To})
	}
	return merged(all)
}

// resultIsInTime binds held frames too, and destroyed ones up to their destruction.
func (c *Case) resultIsInTime(f *fate, r *result, pass string, from moment, excused spans) {
	wait := span{from, r.firstSeen()}
	if !f.survives() {
		if min(f.held, f.firstSaved()) == never {
			return
		}
		wait.to = min(wait.to, c.damageToFrame(f).began())
		if wait.to == never {
			return // lost for no reason, which promise 2 reports
		}
	}
	late := func(excused spans) bool { return excused.outside(wait) > c.scenario.Deadline }
	switch {
	case !late(excused) || !late(merged(slices.Concat(excused, c.outOfReach(f)))):
	case wait.to == never:
		c.broken(4, "after settling, frame %s has no result in pass %s", f.key, pass)
	default:
		c.broken(4, "frame %s waited for its result in pass %s from %s to %s; the deadline is %v", f.key, pass, seconds(wait.from), seconds(wait.to), c.scenario.Deadline)
	}
}

// outOfReach is when the faults may have left no copy of an unsaved frame that a worker could get.
func (c *Case) outOfReach(f *fate) []span {
	var out []span
	for _, s := range c.while(0, func(x *fault) bool { return x.stops() && x.strikesBufferOf(f.key.Stream) }) {
		if f.firstHere() > s.from {
			out = append(out, s)
		}
	}
	for site := range f.here {
		for _, s := range c.dark(site) {
			if f.here[site] < s.from+clockSlack && f.firstSaved() > s.from && f.here[1-site] > s.from {
				out = append(out, s)
			}
		}
	}
	return out
}

func (f *fault) strikesWorkers() bool {
	return slices.ContainsFunc(f.candidates, func(n history.Node) bool { return n.Role == cluster.Worker })
}

func sameResult(a, b *history.Result) bool {
	return a.Status == b.Status && a.Attempt == b.Attempt && a.By == b.By
}

func (c *Case) resultIsOneAndRight(f *fate, r *result) {
	first, want := r.lines[0], client.OK
	if c.plan.Poisoned(f.Frame) {
		want = client.Failed
	}
	for _, line := range r.lines {
		if !sameResult(first, line) {
			c.broken(4, "%s has two results: %s gave attempt %s of %s (%s) at %s, and %s gave attempt %s of %s (%s) at %s", first.Key,
				first.Source, first.Attempt, first.By, first.Status, seconds(c.since(first.Got)),
				line.Source, line.Attempt, line.By, line.Status, seconds(c.since(line.Got)))
		}
		if line.OutputLost && !c.mayLoseOutput(f, r) {
			c.broken(4, "%s called the output of %s lost at %s, though no fault could have destroyed it", line.Source, line.Key, seconds(c.since(line.Got)))
		}
	}
	if f.put == nil || f.turnedDown() {
		c.broken(4, "there is a result for %s, a frame that was skipped or refused", first.Key)
	}
	if first.Status != want {
		c.broken(4, "the result of %s is %q, and should be %q", first.Key, first.Status, want)
	}
}

func (c *Case) outputIsReadable(f *fate, r *result, whole bool) {
	if r.lines[0].Status != client.OK {
		return
	}
	listedLost := slices.ContainsFunc(r.lines, func(l *history.Result) bool { return l.OutputLost })
	for site, read := range r.audited {
		switch {
		case read == nil && whole && r.seen[site] < c.audit[site] && c.samples[site].Sampled(f.key):
			c.broken(4, "nobody could ask %s for the output of %s", c.siteName(site), r.lines[0].Key)
		case read == nil:
		case read.OK():
			c.outputIsRight(f, r, read)
		case read.Status == http.StatusGone && listedLost:
		case whole:
			c.broken(4, "after settling, %s cannot serve the output of %s, and does not list it as lost (%s)", read.Source, read.Key, outcome(read.Exchange))
		}
	}
	if a, b := r.audited[0], r.audited[1]; !whole && (a != nil || b != nil) && !served(a) && !served(b) && !c.mayLoseOutput(f, r) {
		c.broken(4, "neither site can serve the output of %s", r.lines[0].Key)
	}
}

func served(read *history.Read) bool { return read != nil && read.OK() }

func (c *Case) outputIsRight(f *fate, r *result, read *history.Read) {
	switch {
	case read.Garbled || f.put == nil || read.Input != f.put.Sum:
		c.broken(4, "%s served an output for %s that the program did not make from that frame's bytes", read.Source, read.Key)
	case read.Attempt != workload.Sum([]byte(r.lines[0].Attempt)):
		c.broken(4, "%s served an output for %s that is not from the committed attempt, %s", read.Source, read.Key, r.lines[0].Attempt)
	case slices.ContainsFunc(r.audited[:], func(o *history.Read) bool { return served(o) && o.Sum != read.Sum }):
		c.broken(4, "two different outputs were served for %s", read.Key)
	}
}

func (c *Case) spotOutputsAgree() {
	troubled := c.troubled()
	for _, read := range c.spots {
		f, r := c.find(read.Key)
		switch at := c.since(read.Sent); {
		case r == nil || len(r.lines) == 0 || read.Status == 0:
		case read.OK():
			c.outputIsRight(f, r, read)
		// Another keeper of the site may have listed it, a moment before this one knew.
		case at > r.firstSeen()+promptly && !troubled.meets(span{at - promptly, c.since(read.Got())}) && !c.mayLoseOutput(f, r):
			c.broken(4, "with nothing wrong, %s could not serve the output of %s at %s (%s)", read.Source, read.Key, seconds(at), outcome(read.Exchange))
		}
	}
}

// listingsAgree requires that no listing repeats a result, and that a keeper's
// last has every result that its site, or if both are connected either site, ever gave.
func (c *Case) listingsAgree() {
	whole := c.endsWhole()
	for _, l := range c.listings {
		for _, key := range l.Twice {
			c.broken(4, "%s listed a result for %s twice", l.Source, key)
		}
		run, _ := c.plan.Run(l.Run)
		pass := slices.Index(c.plan.Passes(l.Run), l.Pass)
		if l.Followed || run.Frames == 0 || pass < 0 {
			continue
		}
		site, before := c.site(l.Site), c.since(l.Sent)-propagation
		for _, s := range c.seriesOf(run) {
			due := s.where(func(f *fate) bool {
				return f.results[pass].seen[site] < before || whole && f.results[pass].firstSeen() < before
			})
			for f := range s.in(due.Minus(l.Frames[s.name])) {
				c.broken(4, "the result of %s in pass %s was listed at %s, but %s left it out in the end (%s)",
					f.key, l.Pass, seconds(f.results[pass].firstSeen()), l.Source, outcome(l.Exchange))
			}
		}
	}
}
