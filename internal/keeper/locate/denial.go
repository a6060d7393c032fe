package locate

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// denied asks a frame's catalog.View.Deniers, and reports whether all have answered, and none has news of it.
// The stores come second, since a frame moves from its buffer to them.
func (l *Locator) denied(ctx context.Context, key frame.Key, news func(protocol.Stated) bool) bool {
	standby, lacks := l.silentStandby(ctx, key)
	if !lacks {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
	defer cancel()
	neverCame := standby == nil
	deniers := func() (stores, buffers []*catalog.Source, known bool) {
		l.watch.Inspect(func(view *catalog.View) { stores, buffers, known = view.Deniers(key.Series(), neverCame) })
		return stores, buffers, known
	}
	deny := func(machines []*catalog.Source) bool {
		req := protocol.StatRequest{Key: key}
		answers, silent := watch.AskAll(ctx, l.Client, protocol.Stat, watch.NodesOf(machines), req)
		for _, answer := range answers {
			if news(answer.Value) {
				return false
			}
			neverCame = neverCame && answer.Value.NeverCame
		}
		anyUnread := func(*catalog.View) bool { return slices.ContainsFunc(machines, hasUnreadDisk) }
		return len(silent) == 0 && !watch.Read(l.watch, anyUnread)
	}
	_, asked, known := deniers()
	others := slices.DeleteFunc(slices.Clone(asked), func(b *catalog.Source) bool { return b == standby })
	if !known || !deny(others) {
		return false
	}
	stores, _, _ := deniers()
	if len(stores) == 0 && !l.watch.ConfirmMap(ctx) {
		stores = l.allStores()
	}
	if !deny(stores) {
		return false
	}
	_, buffersNow, known := deniers()
	return known && !slices.ContainsFunc(buffersNow, func(b *catalog.Source) bool { return !slices.Contains(asked, b) })
}

// silentStandby finds the standby for which the others answer, if there is one. It waits for their next answers, and
// reports false if those leave open that the standby has a frame.
func (l *Locator) silentStandby(ctx context.Context, key frame.Key) (standby *catalog.Source, lacks bool) {
	asked := time.Now()
	l.watch.Inspect(func(view *catalog.View) { standby = view.SpokenFor(key.Series()) })
	if standby == nil {
		return nil, true
	}
	ctx, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
	defer cancel()
	for {
		upTo := watch.Read(l.watch, func(v *catalog.View) time.Time { return v.LackedUpTo(time.Now(), standby, key) })
		if upTo.IsZero() || upTo.After(asked) || !clock.Sleep(ctx, watch.Tick) {
			return standby, upTo.After(asked)
		}
	}
}

func (l *Locator) allStores() []*catalog.Source {
	isBuffer := func(s *catalog.Source) bool { return s.Role == cluster.Buffer }
	return slices.DeleteFunc(l.watch.Sources(), isBuffer)
}

func hasUnreadDisk(s *catalog.Source) bool { return s.Gauges.Unread }

// mayBeLate asks for a wanted copy of a deleted run's frame that this keeper has not heard of.
func (l *Locator) mayBeLate(ctx context.Context, key frame.Key, wanted func(frame.Copy) bool) bool {
	return !l.denied(ctx, key, func(s protocol.Stated) bool { return slices.ContainsFunc(s.Copies, wanted) })
}

// mayHaveMissed asks about a frame that this keeper has not heard of, or has as lost, since that may be sent after all.
// If the keeper has seen the frame, then all its copies were destroyed, and only bytes are news.
func (l *Locator) mayHaveMissed(ctx context.Context, key frame.Key, seen bool) bool {
	ctx, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
	defer cancel()
	if l.watch.CatchUpWithPeers(ctx, key.Run) != nil {
		return true
	}
	saved := l.watch.Snapshot(key.Run).Record(key.Series()).Saved.Has(key.N)
	hasBytes := func(c frame.Copy) bool { return c.Mark != frame.Released }
	return saved && !seen || !l.denied(ctx, key, func(s protocol.Stated) bool {
		return slices.ContainsFunc(s.Copies, hasBytes) || !seen && (s.Seen || len(s.Copies) > 0)
	})
}
