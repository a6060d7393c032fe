package judge

import (
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// noNeedlessRefusal checks promise 6: no frame is refused while the sites could take it.
func (c *Case) noNeedlessRefusal() {
	pressure := c.pressure()
	for f := range c.fates() {
		if !c.refused(f) {
			continue
		}
		offer := span{f.closed, f.answered}
		hampered := c.while(recovery, func(x *fault) bool { return x.hampers() && x.strikesBufferOf(f.key.Stream) })
		if !hampered.meets(offer) && !pressure[f.Stream%len(pressure)].meets(offer) {
			c.broken(6, "frame %s was refused at %s (%s), though the sites could have taken it", f.key, seconds(f.closed), outcome(f.put.Exchange))
		}
	}
}

// refused reports whether a frame was turned down, or left without an answer by
// a buffer that was alive. A frame emitted towards a dead one is only unsaved.
func (c *Case) refused(f *fate) bool {
	if f.put == nil || f.accepted() {
		return false
	}
	dead := c.while(recovery, func(x *fault) bool {
		// A buffer whose disk is disabled may have stopped itself, but then nobody waits for it.
		alive := x.Do == scenario.Pause && x.For > 0 || x.disablesDisks() && f.put.TimedOut
		return x.stops() && !alive && x.strikesBufferOf(f.key.Stream)
	})
	return f.put.Status != 0 || !dead.meets(span{f.closed, f.answered})
}
