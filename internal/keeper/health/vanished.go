package health

import "github.com/halcyon-daq/butterfly/client"

var archivesLost = advice{"SavedFramesUnreachable", "Call the archives' operators, and have the bundles put back."}

// vanished names the runs with evicted frames that no archive has any more.
func (f facts) vanished(d *draft) {
	for _, r := range first(f.status.Runs, func(r client.Run) bool { return r.Vanished > 0 }) {
		d.raise(client.Alarm, "The archives have lost frames", archivesLost,
			"No store or archive has %s of run %d: `butterfly gaps %[2]d`", count(r.Vanished, "saved frame"), r.Run)
	}
}
