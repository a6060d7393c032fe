package judge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/sizing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// Options matter only when the faults came from outside the drill.
type Options struct {
	// Faults, if not nil, replaces the recorded scenario's faults of links, disks
	// and processes with what really happened, and its expectations too.
	Faults *scenario.Scenario
	// Slack is how much earlier or later than declared such a fault may have begun and ended.
	Slack time.Duration
	// Goodput is what plain TCP gets through a site's link, in bytes a second. Without it there is no link use.
	Goodput float64
}

// A Case is a history, arranged for the checkers. Add every event, then call Judge once.
type Case struct {
	options  Options
	start    history.Start
	scenario *scenario.Scenario
	plan     *workload.Plan

	series    []*series // run by run, stream by stream
	witnesses []*witness
	witnessOf map[witnessName]*witness
	entries   map[entryName]*entry
	samples   [2]history.Audit
	audit     [2]moment // when each site's began

	controls []*history.Control
	listings []*history.Listing
	spots    []*history.Read
	strays   []history.Key          // results for frames or passes that the plan does not have
	attempts map[uint64]int         // by run
	played   map[int]*history.Fault // by index
	crashes  []*history.Crash
	stalls   []*history.Stall
	gauges   []*history.Gauges
	cost     history.Cost

	promptAttempts map[history.Key][]*history.Attempt // by frame

	faults      []fault
	owing       [2]spans // when each site lacked a frame that was no longer fresh
	verdict     Verdict
	violationOf map[string]int // by rule
}

type witnessName struct {
	observer int
	source   history.Source
	run      uint64
}

type entryName struct{ observer, site, id int }

// newCase opens an empty case.
func newCase(options Options) *Case {
	return &Case{
		options: options, audit: [2]moment{never, never},
		witnessOf: map[witnessName]*witness{}, entries: map[entryName]*entry{},
		attempts: map[uint64]int{}, violationOf: map[string]int{},
		played: map[int]*history.Fault{}, promptAttempts: map[history.Key][]*history.Attempt{},
	}
}

func (c *Case) since(t history.Time) moment { return t.Sub(c.start.At) }

func (c *Case) site(name string) int {
	return slices.IndexFunc(c.scenario.Sites[:], func(s sizing.Site) bool { return s.Name == name })
}

func (c *Case) siteName(site int) string { return c.scenario.Sites[site].Name }

// Add takes the next event. The events of one file must come in order; files may come in any.
func (c *Case) Add(e history.Event) error {
	switch {
	case e.Start != nil:
		return c.begin(*e.Start)
	case e.Attempt != nil:
		c.addAttempt(e.Attempt)
	case c.plan == nil:
		return errors.New("the history does not begin with a start")
	case e.Put != nil:
		return c.addPut(e.Put)
	case e.Catalog != nil:
		return c.addCatalog(e.Catalog)
	case e.Result != nil:
		return c.addResult(e.Result)
	case e.Read != nil:
		return c.addRead(e.Read)
	case e.Listing != nil:
		c.listings = append(c.listings, e.Listing)
		return c.checkSite(e.Listing.Site)
	case e.Audit != nil:
		if site := c.site(e.Audit.Site); site >= 0 {
			c.audit[site], c.samples[site] = min(c.audit[site], c.since(e.Audit.At)), *e.Audit
		}
	case e.Control != nil:
		c.controls = append(c.controls, e.Control)
	case e.Gauges != nil:
		c.gauges = append(c.gauges, e.Gauges)
		return c.checkSite(e.Gauges.Site)
	case e.Fault != nil:
		c.addFault(e.Fault)
	case e.Crash != nil:
		c.crashes = append(c.crashes, e.Crash)
	case e.Stall != nil:
		c.stalls = append(c.stalls, e.Stall)
	case e.Cost != nil:
		c.cost = *e.Cost
	}
	return nil
}

func (c *Case) checkSite(name string) error {
	if c.site(name) < 0 {
		return fmt.Errorf("the scenario has no site %q", name)
	}
	return nil
}

// maxFrames bounds the judge's memory, at about a kilobyte a frame.
const maxFrames = 50_000_000

func (c *Case) begin(start history.Start) (err error) {
	if c.plan != nil {
		if start != c.start {
			return errors.New("this history is of another drill: its start, first run or scenario differs")
		}
		return nil
	}
	if c.scenario, err = scenario.Parse([]byte(start.Scenario)); err != nil {
		return err
	}
	if int(c.scenario.Duration/c.scenario.Load.Period)*c.scenario.Load.Streams > maxFrames {
		return fmt.Errorf("more than %d frames cannot be judged", maxFrames)
	}
	c.start, c.plan = start, workload.New(c.scenario, start.FirstRun)
	for _, run := range c.plan.Runs {
		for stream, name := range c.plan.Streams {
			s := &series{run: run, stream: stream, name: name, fates: make([]fate, run.Frames), views: map[*witness][]view{}}
			for i := range s.fates {
				s.fates[i] = c.newFate(workload.Frame{Stream: stream, Tick: run.First + i})
			}
			c.series = append(c.series, s)
		}
	}
	return nil
}

func (c *Case) newFate(f workload.Frame) fate {
	key := c.plan.Key(f)
	return fate{
		Frame: f, key: history.Key(key), size: c.plan.Size(f), closed: c.plan.Closes(f.Tick), held: never, lost: never,
		results: slices.Repeat([]result{{seen: [2]moment{never, never}}}, len(c.plan.Passes(key.Run))),
	}
}

// find gives a key's frame, and its result if the key has a pass. Either is nil if the plan lacks it.
func (c *Case) find(key history.Key) (*fate, *result) {
	place, ok := c.plan.Find(frame.Key(key))
	if !ok {
		return nil, nil
	}
	f := &c.seriesOf(c.plan.RunAt(place.Tick))[place.Stream].fates[key.N]
	if pass := slices.Index(c.plan.Passes(key.Run), key.Pass); pass >= 0 {
		return f, &f.results[pass]
	}
	return f, nil
}

func (c *Case) addPut(put *history.Put) error {
	f, _ := c.find(put.Key)
	if f == nil || f.put != nil || c.plan.Skipped(f.Frame) {
		return fmt.Errorf("frame %s was emitted twice, or against the plan", put.Key)
	}
	f.put, f.closed, f.answered = put, c.since(put.Sent), c.since(put.Got())
	return nil
}

// addFault joins the parts of a fault that several hosts played.
func (c *Case) addFault(part *history.Fault) {
	f := c.played[part.Index]
	if f == nil {
		c.played[part.Index] = part
		return
	}
	f.From, f.Done = min(f.From, part.From), max(f.Done, part.Done)
	f.Undoing, f.To = min(f.Undoing, part.Undoing), max(f.To, part.To)
	f.Struck = append(f.Struck, part.Struck...)
}

func (c *Case) addAttempt(a *history.Attempt) {
	c.attempts[a.Key.Run]++
	if raw := a.Key; raw.Pass == frame.Prompt {
		raw.Pass = ""
		c.promptAttempts[raw] = append(c.promptAttempts[raw], a)
	}
}

func (c *Case) addResult(line *history.Result) error {
	if err := c.checkSite(line.Site); err != nil {
		return err
	}
	_, r := c.find(line.Key)
	if r == nil {
		c.strays = append(c.strays, line.Key)
		return nil
	}
	site := c.site(line.Site)
	r.seen[site] = min(r.seen[site], c.since(line.Got))
	if !slices.ContainsFunc(r.lines, func(l *history.Result) bool { return sameResult(l, line) && l.OutputLost == line.OutputLost }) {
		r.lines = append(r.lines, line)
	}
	return nil
}

func (c *Case) addRead(read *history.Read) error {
	if err := c.checkSite(read.Site); err != nil {
		return err
	}
	switch f, r := c.find(read.Key); {
	case f == nil || r == nil && read.Key.Pass != "": // listed but never planned, which is reported already
	case read.Spot:
		c.spots = append(c.spots, read)
	case r != nil:
		r.audited[c.site(read.Site)] = read
	default:
		f.audited[c.site(read.Site)] = read
	}
	return nil
}

func (c *Case) addCatalog(answer *history.Catalog) error {
	run, ok := c.plan.Run(answer.Run)
	if !ok || c.site(answer.Site) < 0 {
		return fmt.Errorf("the scenario has no run %d at %q", answer.Run, answer.Site)
	}
	name := witnessName{answer.Observer, answer.Source, answer.Run}
	w := c.witnessOf[name]
	if w == nil {
		w = &witness{Source: answer.Source, site: c.site(answer.Site), run: run, closeWatch: answer.Observer == 0, lastSent: -never}
		c.witnessOf[name], c.witnesses = w, append(c.witnesses, w)
	}
	if !answer.Answered() {
		w.failures = append(w.failures, answer.Exchange)
		return nil
	}
	now := view{got: c.since(answer.Got()), sent: c.since(answer.Sent), asOf: -never}
	if answer.AsOf != 0 {
		now.asOf = c.since(answer.AsOf)
	}
	w.answered, w.lastSent = append(w.answered, now.got), max(w.lastSent, now.sent)
	all := c.seriesOf(run)
	for _, change := range answer.Changes {
		id := entryName{answer.Observer, w.site, change.ID}
		if change.Entry != nil {
			c.entries[id] = newEntry(*change.Entry)
		}
		if now.entry = c.entries[id]; now.entry == nil {
			return fmt.Errorf("the entry with the ID %d was never spelt out", change.ID)
		}
		for name := range strings.FieldsSeq(change.Streams) {
			if stream, ok := c.plan.Stream(name); ok { // a deployed cluster may have other streams too
				all[stream].views[w] = append(all[stream].views[w], now)
			}
		}
	}
	now.entry = &entry{}
	for _, s := range all {
		if views := s.views[w]; len(views) == 0 {
			s.views[w] = []view{now}
		} else {
			v := &views[len(views)-1]
			v.got, v.sent, v.asOf = min(v.got, now.got), max(v.sent, now.sent), max(v.asOf, now.asOf)
		}
	}
	return nil
}
