package lineage

import "github.com/halcyon-daq/butterfly/internal/frame"

// Absent is the raw frames that their stream does not owe the run, or the tasks that would be one such frame.
// The caller holds the view's lock.
func (j *Judge) Absent(s frame.Series) frame.Set {
	absent := j.watch.View.Summary(s.InPass("")).Absent
	if absent.Empty() {
		return nil
	}
	if p, _ := j.db.Pass(s.Run, s.Pass); p.Gathers() {
		return nil
	}
	// A stream that has joined may go on until the run has settled, and a result cannot be taken back.
	had := j.watch.View.Record(s.InPass("")).Offered()
	if run, _ := j.watch.View.Run(s.Run); !run.Settled && !had.Empty() {
		return absent.Intersect(frame.Span(0, had.End()))
	}
	return absent
}
