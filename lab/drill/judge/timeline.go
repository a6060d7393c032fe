package judge

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A Timeline is the course of a drill, for charts. Times are seconds from the detector's start.
type Timeline struct {
	Scenario *scenario.Scenario
	End      float64
	Faults   []Mark
	// Waits are added waits, by the time at which the frames closed.
	MedianWait, WorstWait []Point
	// WorstOwnWait leaves out the work that faults destroyed.
	WorstOwnWait []Point
	// AtOneSite is bytes of frames that one site has and the other lacks.
	AtOneSite []Point
	Sites     [2]SiteTimeline
}

// A SiteTimeline is one site's part. Only the debt is measured from outside.
type SiteTimeline struct {
	Debt           []Point // bytes
	Live, Backfill []Point // bytes a second
	Fill, Pinned   []Point // shares of the fullest buffer
	Slots, Busy    []Point
}

// A Point is a value at a time.
type Point struct{ T, V float64 }

// A Mark is a fault. An instant one has no length.
type Mark struct {
	From, To float64
	Label    string
}

const maxPoints = 1000

func (c *Case) drawTimeline() {
	end := max(c.audit[0], c.audit[1])
	t := &c.verdict.Timeline
	t.Scenario, t.End = c.scenario, end.Seconds()
	for _, f := range c.faults {
		if f.Is(scenario.Corrupt, scenario.Poison, scenario.Reprocess) {
			f.maybe.to = f.maybe.from
		}
		t.Faults = append(t.Faults, Mark{f.maybe.from.Seconds(), min(f.maybe.to, end).Seconds(), f.String()})
	}
	c.drawWaits()
	c.drawDebts(end)
	slices.SortStableFunc(c.gauges, func(a, b *history.Gauges) int { return int(a.At - b.At) })
	for _, g := range c.gauges {
		s := &t.Sites[c.site(g.Site)]
		add := func(line *[]Point, v float32) { *line = append(*line, Point{c.since(g.At).Seconds(), float64(v)}) }
		add(&s.Live, g.Live)
		add(&s.Backfill, g.Backfill)
		add(&s.Fill, g.Fill)
		add(&s.Pinned, g.Pinned)
		add(&s.Slots, float32(g.Slots))
		add(&s.Busy, float32(g.Busy))
	}
}

func (c *Case) drawWaits() {
	ticks := (c.plan.Ticks + maxPoints - 1) / maxPoints // in each point
	groups := make([][]time.Duration, c.plan.Ticks/ticks+1)
	own := make([][]time.Duration, len(groups))
	for f := range c.fates() {
		if wait, ok := c.addedWait(f); ok {
			groups[f.Tick/ticks] = append(groups[f.Tick/ticks], wait)
			own[f.Tick/ticks] = append(own[f.Tick/ticks], wait-c.lostWork(f))
		}
	}
	t := &c.verdict.Timeline
	for i, waits := range groups {
		if slices.Sort(waits); len(waits) > 0 {
			at := c.plan.Closes(i * ticks).Seconds()
			t.MedianWait = append(t.MedianWait, Point{at, quantile(waits, 0.5)})
			t.WorstWait = append(t.WorstWait, Point{at, quantile(waits, 1)})
			t.WorstOwnWait = append(t.WorstOwnWait, Point{at, summarize(own[i]).Max})
		}
	}
}

// drawDebts replays the catalogs. A site's debt is what it lacks of the frames
// that are no longer fresh, and are in the end somewhere.
func (c *Case) drawDebts(end moment) {
	step := max(end/maxPoints, 130*time.Millisecond)
	samples := make([]Point, max(end/step, 0)+1)
	for i := range samples {
		samples[i].T = (time.Duration(i) * step).Seconds()
	}
	t := &c.verdict.Timeline
	t.AtOneSite, t.Sites[0].Debt, t.Sites[1].Debt = samples, slices.Clone(samples), slices.Clone(samples)
	for _, s := range c.series {
		weigh, views := s.weigher(), s.bySite
		var here [2]frame.Set
		for i := range samples {
			now := time.Duration(i) * step
			old := min(max(int((now-fresh)/c.scenario.Load.Period)-s.run.First, 0), s.run.Frames)
			due := s.survivors.Intersect(frame.Span(0, uint32(old)))
			for site := range here {
				for ; len(views[site]) > 0 && views[site][0].got <= now; views[site] = views[site][1:] {
					here[site] = views[site][0].here
				}
				t.Sites[site].Debt[i].V += weigh(due.Minus(here[site]))
			}
			t.AtOneSite[i].V += weigh(here[0].Minus(here[1])) + weigh(here[1].Minus(here[0]))
		}
	}
	for _, p := range t.AtOneSite {
		c.verdict.PeakBytesAtOneSite = max(c.verdict.PeakBytesAtOneSite, int64(p.V))
	}
}
