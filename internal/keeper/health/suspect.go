package health

import (
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// HasSuspects reports whether a pass has suspect failures that the shift crew should see to.
func HasSuspects(p client.Pass) bool {
	return p.Suspect > 0 && p.State != client.Cancelled && concernsShift(p)
}

func (f facts) suspects(d *draft) {
	affected := func(r client.Run) bool { return slices.ContainsFunc(r.Passes, HasSuspects) }
	for _, r := range first(f.status.Runs, affected) {
		p := r.Passes[slices.IndexFunc(r.Passes, HasSuspects)]
		d.raise(client.Warning, "Failures are suspect", inDoubt,
			"Pass %s of run %d has %s that may be the program's fault.", p.Name, r.Run, count(p.Suspect, "failure"))
	}
}
