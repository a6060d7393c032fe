package watch

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// hearLateFrames asks the buffers afresh about the frames of a run that are shown as never received, since one may have
// been acknowledged since their last news. It passes over a buffer that is down or fails, but not one that is slow.
func (w *Watcher) hearLateFrames(ctx context.Context, run uint64) error {
	req := protocol.SavedRequest{RunRequest: protocol.RunRequest{Run: run, Incarnation: w.incarnation()}}
	var buffers []*catalog.Source
	view := w.Snapshot(run)
	for _, name := range view.WithUnreceived(run) {
		req.Streams = append(req.Streams, name.Stream)
		for _, b := range view.MayHaveTaken(name) {
			if b.Up && !slices.Contains(buffers, b) {
				buffers = append(buffers, b)
			}
		}
	}
	if len(buffers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CatchUpWait)
	defer cancel()
	answers, _ := AskAll(ctx, w.Client, protocol.Had, NodesOf(buffers), req)
	if ctx.Err() != nil {
		return errCatchingUp
	}
	w.change(func() {
		for _, taken := range answers {
			for _, stream := range req.Streams {
				w.view.HearTaken(frame.Series{Run: run, Stream: stream}, taken.Value[stream], time.Now())
			}
		}
	})
	return nil
}
