package judge

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	// clockSlack allows for the clocks of several machines, and for news on its way.
	clockSlack = 2 * time.Second
	// silenceLimit is how long a keeper that is running may give no catalog, as while it catches up.
	silenceLimit = 15 * time.Second
)

// noGapIsSilent checks promise 3: each site's catalog shows, per stream, a
// contiguous saved prefix plus an explicit list of missing frames.
func (c *Case) noGapIsSilent() {
	for w, s := range c.observations() {
		c.answersAddUp(w, s)
		c.asOfIsHonest(w, s)
		c.deadDisksAreNotListed(w, s)
		if last := c.lastWord(w, s); last != nil {
			c.lastWordIsTrue(w, s, last)
		}
	}
	for _, w := range c.witnesses {
		c.keeperAnswers(w)
	}
	c.listedFramesAreThere()
	for _, run := range c.plan.Runs {
		if c.agreed(history.EndRun, run.Number, "") == never && c.endsWhole() {
			c.broken(3, "no site ever agreed to end run %d", run.Number)
		}
	}
}

func (c *Case) answersAddUp(w *witness, s *series) {
	for _, v := range s.views[w] {
		if err := v.malformed(); err != nil {
			c.broken(3, "%s's catalog of %d/%s at %s: %v", w.Source, s.run.Number, s.name, seconds(v.got), err)
		}
		if n := int(v.Known); n > s.run.Frames || n > 0 && c.plan.Closes(s.run.First+n-1) > v.got+clockSlack {
			c.broken(3, "%s knew of %d frames of %d/%s at %s, before so many had closed", w.Source, n, s.run.Number, s.name, seconds(v.got))
		}
	}
}

func (e *entry) malformed() error {
	for _, gaps := range [][]history.Gap{e.Unsaved, e.Missing} {
		var end uint32
		for _, g := range gaps {
			if g.From < end || g.From >= g.To || g.To > e.Known {
				return fmt.Errorf("the gap %d-%d is empty, out of order, or beyond the %d frames known", g.From, g.To, e.Known)
			}
			end = g.To
		}
	}
	for _, g := range e.Unsaved {
		if !slices.Contains([]string{client.Buffered, client.Held, client.Lost, client.Unknown}, g.State) || g.State == client.Lost && g.Reason == "" {
			return fmt.Errorf("the gap %d-%d has the state %q and the reason %q", g.From, g.To, g.State, g.Reason)
		}
	}
	switch settled := e.saved.Union(e.lost).Prefix(); {
	case e.SavedPrefix != e.saved.Prefix():
		return fmt.Errorf("saved_prefix is %d, but the first unsaved frame is %d", e.SavedPrefix, e.saved.Prefix())
	case e.SettledPrefix != settled:
		return fmt.Errorf("settled_prefix is %d, but the first frame neither saved nor lost is %d", e.SettledPrefix, settled)
	case slices.ContainsFunc(e.Missing, func(g history.Gap) bool { return g.Reason == "" }):
		return errors.New("frames are missing with no reason given")
	case !e.lost.Intersect(e.here).Empty():
		return fmt.Errorf("frames %v are lost, yet not missing", e.lost.Intersect(e.here))
	case len(e.Conflicts) > 0:
		return errors.New("it reports a conflict, but each frame was sent once")
	}
	return nil
}

// asOfIsHonest finds a missing tail: a site may be behind, but must say so.
func (c *Case) asOfIsHonest(w *witness, s *series) {
	skewed := c.while(never, func(f *fault) bool { return f.Do == scenario.SkewClock && f.strikes(w.Site, cluster.Keeper) > 0 })
	for _, v := range s.views[w] {
		for f := range s.in(frame.Span(v.Known, uint32(s.run.Frames))) {
			if f.closed+clockSlack > v.asOf || skewed.meets(span{v.got, v.sent + clockSlack}) {
				break
			}
			if f.accepted() && f.answered+clockSlack < v.asOf && !c.damageToFrame(f).toBuffer() {
				c.broken(3, "%s claimed to be current as of %s, but did not know of frame %s, acknowledged at %s", w.Source, seconds(v.asOf), f.key, seconds(f.answered))
				break
			}
		}
	}
}

// lastWordIsTrue compares the last catalog with what could be read back.
func (c *Case) lastWordIsTrue(w *witness, s *series, last *entry) {
	readable := s.where(func(f *fate) bool { return f.readable(w.site) })
	for f := range s.in(last.here.Minus(readable)) {
		if read := f.audited[w.site]; read != nil {
			c.broken(3, "a silent gap: %s does not list frame %s as missing, but it cannot be read there (%s)", w.Source, f.key, outcome(read.Exchange))
		}
	}
	if !c.endsWhole() {
		return
	}
	if int(last.Known) < s.run.Frames {
		c.broken(3, "a silent tail: %s knows of %d frames of %d/%s, which has %d", w.Source, last.Known, s.run.Number, s.name, s.run.Frames)
	}
	for f := range s.in(readable.Minus(last.here).Intersect(frame.Span(0, last.Known))) {
		c.broken(3, "after settling, %s lists frame %s as missing, but it can be read there", w.Source, f.key)
	}
}

// keeperAnswers requires an answer whatever else is wrong. Only a keeper that
// was itself struck may wait for the other faults to end, to catch up.
func (c *Case) keeperAnswers(w *witness) {
	struck := c.while(0, func(f *fault) bool { return f.hampers() && f.strikes(w.Site, cluster.Keeper) > 0 })
	disturbed := c.while(0, (*fault).disturbs)
	answered := slices.Sorted(slices.Values(w.answered))
	for _, failure := range w.failures {
		silence := span{c.plan.Closes(w.run.First - 1), c.since(failure.Got())}
		if i, _ := slices.BinarySearch(answered, silence.to); i > 0 {
			silence.from = answered[i-1]
		}
		length := silence.to - silence.from
		if struck.meets(silence) {
			length = disturbed.outside(silence)
		}
		if length > silenceLimit {
			c.broken(3, "%s gave no catalog of run %d from %s to %s (%s)", w.Source, w.run.Number, seconds(silence.from), seconds(silence.to), outcome(failure))
			break
		}
	}
	if w.lastSent < c.audit[w.site] && struck.after(theEnd) == theEnd {
		c.broken(3, "%s gave no catalog of run %d in the audit", w.Source, w.run.Number)
	}
}

// listedFramesAreThere judges the spot checks that no fault at the site explains.
// One that got no answer counts only while the site should know of a failed or hung disk.
func (c *Case) listedFramesAreThere() {
	for _, read := range c.spots {
		if read.Key.Pass != "" || read.OK() {
			continue
		}
		asked := span{c.since(read.Sent), c.since(read.Got())}
		knowsOfDisk := slices.ContainsFunc(c.faults, func(f fault) bool {
			return f.disablesDisks() && f.strikes(read.Site, cluster.Store) > 0 && f.noticed().has(asked.from)
		})
		if (read.Status != 0 || knowsOfDisk) && !c.unreadable(read.Site, read.Key).meets(asked) {
			c.broken(3, "%s had just listed frame %s as there at %s, but could not serve it (%s)", read.Source, read.Key, seconds(asked.from), outcome(read.Exchange))
		}
	}
}

// unreadable is when the faults may keep a site from serving a frame that it lists.
func (c *Case) unreadable(site string, key history.Key) spans {
	var all []span
	for i := range c.faults {
		f := &c.faults[i]
		stores, keepers := f.strikes(site, cluster.Store), f.strikes(site, cluster.Keeper)
		switch {
		case stores+keepers == 0:
		case f.disablesDisks() && keepers == 0:
			all = append(all, f.unsettled(0)...)
		case f.hampers() || f.Do == scenario.Corrupt && f.destroys(key, 0, never):
			all = append(all, span{f.maybe.from, f.maybe.to + recovery})
		}
	}
	return merged(all)
}
