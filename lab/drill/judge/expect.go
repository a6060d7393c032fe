package judge

// expectations checks the scenario's `expect`, and that no process crashed.
func (c *Case) expectations() {
	expect, v := c.scenario.Expect, &c.verdict
	for _, crash := range c.crashes {
		if c.hadCauseToStop(crash) {
			c.note("%s stopped itself at %s, with no working disk: %s", crash.Node, seconds(c.since(crash.At)), crash.Error)
		} else {
			c.broken(Expectation, "%s ended by itself at %s: %s", crash.Node, seconds(c.since(crash.At)), crash.Error)
		}
	}
	if expect.Throttled != nil && *expect.Throttled && v.Frames.Refused == 0 {
		c.broken(Expectation, "throttled: some frame should have been refused, and none was")
	}
	unsaved := 0
	for f := range c.fates() {
		if expect.Throttled != nil && !*expect.Throttled && c.refused(f) {
			c.broken(Expectation, "throttled: no frame may be refused, but %s was, at %s (%s)", f.key, seconds(f.closed), outcome(f.put.Exchange))
		}
		if f.put != nil && !f.survives() && f.firstHere() == never {
			unsaved++
		}
	}
	if most := expect.UnsavedAtMost; most != nil && float64(unsaved) > *most*float64(v.Frames.Emitted)+1e-9 {
		c.broken(Expectation, "unsaved_at_most %g%%: %d of %d frames never reached a site", 100**most, unsaved, v.Frames.Emitted)
	}
	switch most, r := expect.AttemptsAtMost, v.Results; {
	case r.Attempts < r.Committed && c.start.Rigged:
		c.broken(4, "%d results were committed, but the program was given only %d frames", r.Committed, r.Attempts)
	case r.Attempts < r.Committed:
		c.note("the programs' logs are not all here, so attempts are not judged")
	case most != nil && float64(r.Attempts) > *most*float64(r.Committed)+1e-9:
		c.broken(Expectation, "attempts_at_most %g: %d attempts for %d results", *most, r.Attempts, r.Committed)
	}
}
