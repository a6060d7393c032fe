package watch

import (
	"context"
	"errors"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// ConfirmArchived returns nil if the keeper may say that frames of a run are in no store, as its view has it.
// They may have been recalled unknown to it.
func (w *Watcher) ConfirmArchived(ctx context.Context, run uint64) error {
	before := w.RunRecord(run).Retention.Archived
	err := w.UpToDate(ctx, Confirmed(OnFrames, run))
	for site, streams := range w.RunRecord(run).Retention.Archived {
		for stream, now := range streams {
			if before[site][stream].Evicted && !now.Evicted {
				err = errors.New("it has just heard of a recall")
			}
		}
	}
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable,
			"this keeper may be behind, since %v, so ask another. As far as it has heard, run %d is evicted", err, run)
	}
	return nil
}
