package health

// calibrations says where the live run has had to do without the newest.
func (f facts) calibrations(d *draft) {
	for _, r := range f.status.Runs {
		for _, p := range r.Passes {
			for _, note := range p.Notes {
				if r.Live {
					d.say("A note on the prompt pass of run %d: %s.", r.Run, note)
				}
			}
		}
	}
}
