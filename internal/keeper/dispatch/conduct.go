package dispatch

import (
	"maps"
	"slices"
	"time"
)

// Nothing recomputes a result, so a worker that makes its outputs up shows only in how long it takes.
// What is found here is for people to read, and decides nothing. Only prompt passes count, whose tasks are alike.
const (
	// A worker is quick if the median worker takes quickFactor times as long. Below
	// minUsual, a work time says more of the machine's load than of the program.
	quickFactor = 10
	minUsual    = time.Second
	// paceResults is how many results make a pace, and about how many it follows.
	paceResults = 20
	paceKept    = 10 * time.Minute
	// sittingAfter is how many of a worker's attempts must be overdue, with none finished in between.
	sittingAfter = 3
)

// A Pace is the mean work time of a worker's latest prompt results in one run.
type Pace struct {
	Results int
	Mean    time.Duration
	last    time.Time
}

// A Conduct is how workers have lately treated the leases of prompt passes.
type Conduct struct {
	Paces map[uint64]map[string]Pace // by run, since parameters differ, and by worker node or job
	// Sitting is those whose attempts keep becoming overdue, in order.
	Sitting []string
	// Slow is those that take far longer than usual, in order. See pace.go.
	Slow []string
}

// with counts more results in.
func (p Pace) with(more Pace) Pace {
	results := p.Results + more.Results
	p.Mean += (more.Mean - p.Mean) * time.Duration(more.Results) / time.Duration(max(results, 1))
	return Pace{Results: min(results, paceResults), Mean: p.Mean, last: more.last}
}

func (c *Conduct) add(run uint64, worker string, more Pace) {
	if c.Paces == nil {
		c.Paces = map[uint64]map[string]Pace{}
	}
	if c.Paces[run] == nil {
		c.Paces[run] = map[string]Pace{}
	}
	c.Paces[run][worker] = c.Paces[run][worker].with(more)
}

// notePace counts how long an attempt has run. That of an adopted one is not known.
func (t *Table) notePace(a *attempt) {
	if a.pass.prompt() && !a.Canary && !a.adopted {
		t.conduct.add(a.Key.Run, a.worker.id.Name(), Pace{Results: 1, Mean: t.since(a.started), last: t.now})
	}
}

// forget drops the paces of workers that have had no result for paceKept.
func (c *Conduct) forget(now time.Time) {
	maps.DeleteFunc(c.Paces, func(_ uint64, paces map[string]Pace) bool {
		maps.DeleteFunc(paces, func(_ string, p Pace) bool { return now.Sub(p.last) > paceKept })
		return len(paces) == 0
	})
}

// Merge counts another keeper's workers too.
func (c *Conduct) Merge(other Conduct) {
	for run, paces := range other.Paces {
		for worker, pace := range paces {
			c.add(run, worker, pace)
		}
	}
	c.Sitting = sortedOnce(append(c.Sitting, other.Sitting...))
	c.Slow = sortedOnce(append(c.Slow, other.Slow...))
}

// Named lists the workers that are far quicker than most, or else those that sit on their leases.
// It is never both, because beside a quick worker every honest attempt may become overdue.
func (c *Conduct) Named() (quick, sitting []string) {
	for _, paces := range c.Paces {
		var means []time.Duration
		for _, p := range paces {
			means = append(means, p.Mean) // however few its results: a thief may leave it few frames
		}
		slices.Sort(means)
		for worker, p := range paces {
			if usual := means[len(means)/2]; p.Results >= paceResults && usual >= minUsual && usual > quickFactor*p.Mean {
				quick = append(quick, worker)
			}
		}
	}
	if len(quick) > 0 {
		return sortedOnce(quick), nil
	}
	return nil, c.Sitting
}

// Conduct describes this keeper's workers.
func (t *Table) Conduct() (c Conduct) {
	for _, w := range t.roster {
		if w.overdue >= sittingAfter {
			c.Sitting = append(c.Sitting, w.id.Name())
		}
		if t.surelySlow(w) {
			c.Slow = append(c.Slow, w.id.Name())
		}
	}
	c.Merge(t.conduct)
	return c
}

func sortedOnce(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
