package progress

import "github.com/halcyon-daq/butterfly/client"

// PassesInGrace counts the passes of a run that is deleted and not yet purged, whose summary hides them. It is empty
// for any other run.
func (tr *Tracker) PassesInGrace(run uint64) (passes []client.Pass) {
	tr.watch.Lock()
	defer tr.watch.Unlock()
	if record, _ := tr.watch.View.Run(run); !record.Deleted() || record.Purged() {
		return nil
	}
	for _, pass := range tr.db.PassesWithPrompt(run) {
		passes = append(passes, tr.Count(pass))
	}
	return passes
}
