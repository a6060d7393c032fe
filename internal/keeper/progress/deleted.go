package progress

import "github.com/halcyon-daq/butterfly/client"

// PassesInGrace counts the passes of a run that is deleted and not yet purged, whose summary hides them. It is empty
// for any other run.
func (tr *Tracker) PassesInGrace(run uint64) (passes []client.Pass) {
	view := tr.watch.Snapshot(run)
	if record, _ := view.Run(run); !record.Deleted() || record.Purged() {
		return nil
	}
	for _, pass := range tr.db.PassesWithPrompt(run) {
		passes = append(passes, tr.count(view, pass))
	}
	return passes
}
