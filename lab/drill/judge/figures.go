package judge

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// measure fills in the verdict's figures.
func (c *Case) measure() {
	v := &c.verdict
	var emitted float64
	var added, own []time.Duration
	for f := range c.fates() {
		if f.put != nil {
			v.Frames.Emitted++
			emitted += float64(f.size)
		}
		if f.survives() && f.firstSaved() < never {
			v.Frames.Saved++
		} else if !f.survives() && f.lost < never {
			v.Frames.Lost++
		}
		if c.refused(f) {
			v.Frames.Refused++
		}
		for _, r := range f.results {
			v.Results.Committed += min(len(r.lines), 1)
		}
		if wait, ok := c.addedWait(f); ok {
			added, own = append(added, wait), append(own, wait-c.lostWork(f))
		}
	}
	for _, run := range c.plan.Runs {
		v.Results.Attempts += c.attempts[run.Number]
	}
	v.AddedWait, v.OwnWait = summarize(added), summarize(own)
	c.measureSlices()
	c.measureEnds()
	c.measureExposure()
	c.measureTransit()
	c.measureCatchUp()
	c.drawTimeline()
	c.listLimits()

	v.WANBytesPerByte = round(float64(c.cost.WANBytes) / max(emitted, 1))
	v.CPUSeconds = map[string]float64{}
	for role, cpu := range c.cost.CPUSeconds {
		v.CPUSeconds[role] = round(cpu)
	}
	v.CPUSecondsPerGB = round(sum(slices.Sorted(maps.Values(v.CPUSeconds))) / (max(emitted, 1) / 1e9))
	v.LinkGoodput = math.Round(c.goodput())
	if v.PeakRSSBytes = c.cost.PeakRSS; v.PeakRSSBytes == nil {
		v.PeakRSSBytes = map[string]int64{}
		c.note("WAN bytes, CPU and memory are measured only where the drill runs the cluster itself")
	}
}

// addedWait is from a frame's close until a client saw its prompt result, less its own work.
// A poison frame crashes the program before any work.
func (c *Case) addedWait(f *fate) (time.Duration, bool) {
	seen := f.results[0].firstSeen()
	if c.plan.Poisoned(f.Frame) {
		return seen - f.closed, seen < never
	}
	return seen - f.closed - c.plan.Work(f.Frame), seen < never
}

func summarize(waits []time.Duration) Waits {
	slices.Sort(waits)
	return Waits{P50: quantile(waits, 0.5), P99: quantile(waits, 0.99), Max: quantile(waits, 1)}
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// quantile is by nearest rank, in seconds, and 0 of nothing.
func quantile(sorted []time.Duration, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return round(sorted[max(int(math.Ceil(q*float64(len(sorted))))-1, 0)].Seconds())
}

// owingAt is when every keeper of a site said that it lacked a frame that was no
// longer fresh. Frames that are in the end at neither site are not owed.
func (c *Case) owingAt(site int) spans {
	byKeeper := map[int][]span{}
	for w, s := range c.observations() {
		if w.site != site || !w.closeWatch {
			continue
		}
		views := append([]view{{entry: &entry{}}}, s.views[w]...)
		for i, v := range views {
			until := never
			if i+1 < len(views) {
				until = views[i+1].got
			}
			owed := span{}
			for oldest := range s.in(s.survivors.Minus(v.here).Lowest(1)) {
				owed = span{max(v.got, oldest.closed+fresh), until}
			}
			if owed.from < owed.to || byKeeper[w.Keeper] == nil {
				byKeeper[w.Keeper] = append(byKeeper[w.Keeper], owed)
			}
		}
	}
	owing := spans{{0, never}}
	for _, all := range byKeeper { // the order does not matter to an intersection
		owing = owing.intersect(merged(all))
	}
	return owing
}

func (c *Case) faultsOfSite(site int) spans {
	return c.while(0, func(f *fault) bool { return f.ofSite(c.siteName(site)) })
}

// measureTransit times each frame to the first site whose link was healthy all
// the while; but while a site catches up, to that site.
func (c *Case) measureTransit() {
	var faulty, catchingUp [2]spans
	for site := range faulty {
		faulty[site] = c.faultsOfSite(site)
		for _, s := range faulty[site] {
			catchingUp[site] = append(catchingUp[site], span{s.to, c.owing[site].after(s.to)})
		}
	}
	var all, during []time.Duration
	for f := range c.fates() {
		first, behind := never, -never
		for site, here := range f.here {
			if here == never || faulty[site].meets(span{f.closed, here}) {
				continue
			}
			if first = min(first, here); catchingUp[site].after(f.closed) > f.closed {
				behind = max(behind, here)
			}
		}
		if behind > -never {
			all, during = append(all, behind-f.closed), append(during, behind-f.closed)
		} else if first < never {
			all = append(all, first-f.closed)
		}
	}
	slices.Sort(all)
	slices.Sort(during)
	t := &c.verdict.LiveTransit
	t.P50, t.P99, t.P99DuringCatchUp = quantile(all, 0.5), quantile(all, 0.99), quantile(during, 0.99)
}

func (c *Case) measureCatchUp() {
	var last *fault
	for i := range c.faults {
		f := &c.faults[i]
		if (f.ofSite(c.siteName(0)) || f.ofSite(c.siteName(1))) && f.For > 0 && (last == nil || f.At+f.For > last.At+last.For) {
			last = f
		}
	}
	if last == nil {
		return
	}
	planned := last.At + last.For
	ended := planned
	if c.start.Rigged {
		ended = last.maybe.to
	}
	c.measureLinkUse(ended)
	caughtUp := merged(slices.Concat(c.owing[0], c.owing[1])).after(ended)
	if caughtUp >= never {
		caughtUp = max(c.audit[0], c.audit[1])
		c.note("the sites never caught up: catch_up.took_s runs to the audit")
	}
	c.verdict.CatchUp.Took = round((caughtUp - ended).Seconds())
	if ideal := max(c.idealCatchUp(0, planned), c.idealCatchUp(1, planned)); ideal < never {
		c.verdict.CatchUp.LinkAllows = round((ideal - planned).Seconds())
	}
}

// weigher sums the sizes of sets of a series' emitted frames.
func (s *series) weigher() func(frame.Set) float64 {
	before := make([]float64, len(s.fates)+1)
	for i := range s.fates {
		if before[i+1] = before[i]; s.fates[i].put != nil {
			before[i+1] += float64(s.fates[i].size)
		}
	}
	return func(set frame.Set) (bytes float64) {
		for _, r := range set {
			bytes += before[min(int(r.To), len(s.fates))] - before[min(int(r.From), len(s.fates))]
		}
		return bytes
	}
}
