package catalog

// touchRun gives a run a new version, and lists it for Touched.
func (v *View) touchRun(r *run) {
	if r.version++; !r.touched {
		r.touched, v.touched = true, append(v.touched, r.id)
	}
}

// TouchRun is for a change that the view does not show, such as one of a run's passes. What was worked out for the
// run's last version is then worked out again.
func (v *View) TouchRun(id uint64) {
	if r := v.runs[id]; r != nil {
		v.touchRun(r)
	} else {
		v.touched = append(v.touched, id)
	}
}

// Touched names the runs that have changed since the last call, and says if all the others may have too.
func (v *View) Touched() (runs []uint64, all bool) {
	for _, id := range v.touched {
		if r := v.runs[id]; r != nil {
			r.touched = false
		}
	}
	runs, all = v.touched, v.touchedAll
	v.touched, v.touchedAll = nil, false
	return runs, all
}
