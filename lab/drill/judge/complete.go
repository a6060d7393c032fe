package judge

import (
	"errors"
	"fmt"
)

// complete refuses a history from which a witness is missing: what nobody saw must not pass.
func (c *Case) complete() error {
	if c.plan == nil {
		return errors.New("it is empty")
	}
	for site, began := range c.audit {
		if began == never {
			return fmt.Errorf("%s was not audited", c.siteName(site))
		}
	}
	c.presume()
	var answers [2]bool
	for _, w := range c.witnesses {
		answers[w.site] = answers[w.site] || w.lastSent >= c.audit[w.site] && w.run.Number == c.plan.Runs[len(c.plan.Runs)-1].Number
	}
	for f := range c.fates() {
		if f.put == nil && !c.plan.Skipped(f.Frame) {
			return fmt.Errorf("no detector emitted frame %s", f.key)
		}
		for site, read := range f.audited {
			if read == nil && answers[site] && !f.presumed[site] {
				return fmt.Errorf("nobody at %s tried to read frame %s back", c.siteName(site), f.key)
			}
		}
	}
	return nil
}

// presume takes a site's last word for the frames that its audit's sample left out.
func (c *Case) presume() {
	for w, s := range c.observations() {
		if last := c.lastWord(w, s); last != nil {
			for f := range s.in(last.here) {
				f.presumed[w.site] = f.audited[w.site] == nil && !c.samples[w.site].Sampled(f.key)
			}
		}
	}
}
