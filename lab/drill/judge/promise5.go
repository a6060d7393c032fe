package judge

import (
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// unsavedIsNeverCalledSaved checks promise 5: if neither site can accept data,
// readout is throttled and a loss record is written. Unsaved frames are never
// reported as saved.
func (c *Case) unsavedIsNeverCalledSaved() {
	for f := range c.fates() {
		switch claimed := min(f.firstSaved(), f.held, f.firstHere()); {
		case f.put == nil && claimed < never:
			c.broken(5, "frame %s was never emitted, but a catalog had it at a site at %s", f.key, seconds(claimed))
		case f.turnedDown() && (claimed < never || f.survives()):
			c.broken(5, "frame %s was refused (%s), but a site had it at: %s", f.key, outcome(f.put.Exchange), seconds(claimed))
		case claimed+clockSlack < f.closed:
			c.broken(5, "a catalog had frame %s at a site at %s, before it closed", f.key, seconds(claimed))
		}
	}
	if !c.endsWhole() {
		return
	}
	for w, s := range c.observations() {
		if last := c.lastWord(w, s); last != nil {
			c.lossesAreOnRecord(w, s, last)
		}
	}
}

// lossesAreOnRecord requires a loss record for every frame that no site has.
// While a machine that might have the frame stays away, listing it is enough.
func (c *Case) lossesAreOnRecord(w *witness, s *series, last *entry) {
	someoneIsAway := c.stopped(theEnd, 0, cluster.Store)+c.stopped(theEnd, 1, cluster.Store) > 0 ||
		c.anyAt(theEnd, func(f *fault) bool { return f.stops() && f.strikesBufferOf(s.name) })
	for f := range s.in(frame.Span(0, last.Known).Minus(s.survivors)) {
		gap := last.gap(f.key.N)
		throttled := f.put != nil && f.put.Status == http.StatusServiceUnavailable && !c.damageToFrame(f).toBuffer()
		switch {
		case gap.State == client.Saved && !(someoneIsAway && c.mayBeLost(f)):
			c.broken(5, "after settling, %s calls frame %s saved, but neither site has it", w.Source, f.key)
		case throttled && (gap.State != client.Lost || gap.Reason != "throttled"):
			c.broken(5, "frame %s was refused with a loss record, but after settling %s calls it %s (%s)", f.key, w.Source, gap.State, gap.Reason)
		case gap.State != client.Lost && !someoneIsAway:
			c.broken(5, "neither site has frame %s, but after settling %s calls it %s, with no loss record", f.key, w.Source, gap.State)
		}
	}
}
