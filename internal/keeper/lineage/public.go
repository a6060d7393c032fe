package lineage

import (
	"cmp"
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// PublicResult is one result as clients see it.
func (j *Judge) PublicResult(ctx context.Context, r results.Result) (client.Result, error) {
	return j.Inquire(r.Key.Run).Public(ctx, r)
}

// Public is a result as clients see it.
func (q *Inquiry) Public(ctx context.Context, r results.Result) (client.Result, error) {
	plan := q.planNow(r.Key.Pass)
	result := client.Result{
		Stream: r.Key.Stream, Frame: plan.First(r.Key.N), Missing: r.Scope.Missing().Len(), Status: client.Failed,
		Attempt: r.Attempt, Site: r.Site, Worker: r.Worker, ProgramID: r.ProgramID, Error: r.Error,
		Closed: watch.MilliTime(r.Closed), Committed: watch.MilliTime(r.Committed), WorkSeconds: r.Work.Seconds(),
		LogSize: r.Layout().LogSize, CPUSeconds: r.Used.CPUSeconds(), PeakMemory: r.Used.PeakBytes(),
	}
	if !r.Failed {
		result.Error, result.Stderr = "", r.Error
		result.Status, result.OutputLost = client.OK, q.watch.OutputLost(r.Key)
		c := r.Output()
		result.Size, result.Checksum, result.Adler32 = c.Size, c.Sum.String(), frame.FormatAdler(c.Adler)
		result.LogSize = cmp.Or(result.LogSize, int64(len(work.ShortLog(r.Error))))
		result.OutputFiles = r.Layout().Files
		result.OutputLost = result.OutputLost && q.Serving(ctx, r).Key == r.Key
	}
	w, err := q.wholenessOf(ctx, r)
	if err == nil {
		result.Redo, err = q.nextRedo(ctx, w.next)
	}
	if err == nil {
		result.Files, err = q.newestFiles(ctx, plan, r)
	}
	if result.Conflict = q.restsOnConflict(plan, r.Key); err == nil {
		err = q.noteDoubts(ctx, r.Key, &result)
	}
	if err != nil {
		return result, wire.Errorf(http.StatusServiceUnavailable,
			"cannot tell whether the result of %s is incomplete: %v", r.Key, err)
	}
	result.Incomplete, result.Suspect = w.incomplete, q.suspect(r)
	result.ReplacedIn, result.Provisional = w.replacedIn, w.provisional
	return result, nil
}
