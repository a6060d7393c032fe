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
	ctx, cancel := context.WithTimeout(ctx, CatchUpWait)
	defer cancel()
	for asked := map[frame.Series]bool{}; ; { // other streams may get loss records while the buffers answer
		view := w.Snapshot(run)
		names := slices.DeleteFunc(view.WithUnreceived(run), func(name frame.Series) bool { return asked[name] })
		if len(names) == 0 {
			return nil
		}
		if err := w.hearTaken(ctx, view, names); err != nil {
			return err
		}
		for _, name := range names {
			asked[name] = true
		}
	}
}

// hearTaken asks the buffers which frames they have had of some series of one run.
func (w *Watcher) hearTaken(ctx context.Context, view *catalog.Facts, names []frame.Series) error {
	req := protocol.SavedRequest{RunRequest: protocol.RunRequest{Run: names[0].Run, Incarnation: w.incarnation()}}
	var buffers []*catalog.Source
	for _, name := range names {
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
	answers, _ := AskAll(ctx, w.Client, protocol.Had, NodesOf(buffers), req)
	if ctx.Err() != nil {
		return errCatchingUp
	}
	w.change(func() {
		for _, taken := range answers {
			for _, name := range names {
				w.view.HearTaken(name, taken.Value[name.Stream], time.Now())
			}
		}
	})
	return nil
}
