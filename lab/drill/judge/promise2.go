package judge

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// propagation is how long one keeper may lag behind another of its site in calling a frame saved.
const propagation = 3 * time.Second

// noSavedFrameIsLost checks promise 2: no saved frame is ever lost while at most
// one location or any single machine fails. The weaker words are held to their
// meaning as well: held survives any one machine, and acknowledged a restart.
func (c *Case) noSavedFrameIsLost() {
	for f := range c.fates() {
		// A frame that turns up after all supersedes its loss record, but only a fault can excuse writing one.
		if f.survives() && (f.lost == never || f.lost < f.answered) || c.mayBeLost(f) {
			continue
		}
		switch {
		case f.survives():
			c.broken(2, "frame %s was called lost at %s, though no fault could have destroyed it; "+
				"its request had ended at %s (%s)",
				f.key, seconds(f.lost), seconds(f.answered), outcome(f.put.Exchange))
		case f.firstSaved() < never:
			c.broken(2, "frame %s was called saved at %s, and neither site has it in the end", f.key, seconds(f.firstSaved()))
		case f.held < never:
			c.broken(2, "frame %s was called held at %s, and neither site has it in the end", f.key, seconds(f.held))
		default:
			c.broken(2, "frame %s was acknowledged as durable at %s, and neither site has it in the end", f.key, seconds(f.answered))
		}
	}
	c.savedIsNeverWithdrawn()
}

// savedIsNeverWithdrawn compares each answer with all that had been got before
// it was asked for: from that keeper, and a little earlier from its site's others.
func (c *Case) savedIsNeverWithdrawn() {
	saved := func(e *entry) frame.Set { return e.saved }
	var asleep [2]spans // a keeper that wakes answers its first questions before it has heard any news
	for site := range asleep {
		asleep[site] = c.while(0, func(f *fault) bool {
			return (f.stops() || f.Is(scenario.SlowCPU, scenario.SlowLink)) &&
				f.strikes(c.siteName(site), cluster.Keeper) > 0
		})
	}
	for _, s := range c.series {
		bySite := [2]growth{grow(s.bySite[0], saved), grow(s.bySite[1], saved)}
		for _, w := range c.witnesses {
			views := slices.Clone(s.views[w])
			sortViews(views)
			own := grow(views, saved)
			for _, v := range views {
				for f := range s.in(own.before(v.sent).Minus(v.saved)) {
					if !c.mayBeLost(f) {
						c.broken(2, "%s called frame %s saved at %s, and %s when asked at %s",
							w.Source, f.key, seconds(own.first(f.key.N)), v.gap(f.key.N).State, seconds(v.sent))
					}
				}
				for f := range s.in(bySite[w.site].before(v.sent - propagation).Minus(v.saved).Minus(own.before(v.sent))) {
					if asleep[w.site].outside(span{f.saved[w.site], v.sent}) > propagation && !c.mayBeLost(f) {
						c.broken(2, "a keeper at %s called frame %s saved at %s, but %s called it %s when asked at %s",
							w.Site, f.key, seconds(f.saved[w.site]), w.Source, v.gap(f.key.N).State, seconds(v.sent))
					}
				}
			}
		}
	}
}
