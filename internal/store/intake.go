package store

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// socketBytes is about how much of a transfer arrives whether or not it is read.
const socketBytes = 8 * frame.MiB

// An intake is one class's transfers into the store from its own site. Reading them slowly would not hold back
// their first bytes, so they also wait before they begin, in the order in which they came.
type intake struct {
	line, ended chan struct{}
	recent      []slice // those under way that began within lateAfter; guarded by gate.mu
}

// beginIntake is begin for such a transfer. It waits until the bytes may be asked for.
func (g *gate) beginIntake(ctx context.Context, rank link.Rank, size int64) (*flow, error) {
	f := g.begin(ctx, rank)
	if f.class == link.FrameClass {
		return f, nil
	}
	in := &g.intakes[f.class]
	select {
	case in.line <- struct{}{}:
		defer func() { <-in.line }()
	case <-ctx.Done():
	}
	for ; ctx.Err() == nil; clock.SleepUntil(ctx, in.ended, timeSlice/4) {
		if g.admitIntake(f, min(size, socketBytes)) {
			f.ctx = context.WithoutCancel(ctx) // a copy that has begun is finished
			return f, nil
		}
	}
	f.end()
	return nil, ctx.Err()
}

// admitIntake lets a transfer begin within its class's share. Beyond that, a class has enough
// of them to keep the disks busy, or one while it yields, or none while a buffer is held.
func (g *gate) admitIntake(f *flow, bytes int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, in, most := time.Now(), &g.intakes[f.class], g.disks+1
	in.recent = slices.DeleteFunc(in.recent, func(s slice) bool { return now.After(s.until) })
	switch {
	case g.buffersHeld > 0:
		most = 0
	case g.yields(f.class):
		most = 1
	}
	small := bytes <= fullStep && most > 0 // such take their time in syncs, which they share
	// The share goes first to the transfers that have begun, or none would ever end.
	withinShare := len(g.line[f.class]) == 0 && g.shares.left(now, f.class) > 0
	if !small && !withinShare && len(in.recent) >= most {
		return false
	}
	if !small {
		in.recent = append(in.recent, slice{holder: f, until: now.Add(lateAfter)})
	}
	g.shares.moved(now, f.class, bytes, bytes)
	f.admitted = bytes
	return true
}

// endIntake makes way for the next transfer. The caller holds mu.
func (g *gate) endIntake(f *flow) {
	in := &g.intakes[f.class]
	in.recent = slices.DeleteFunc(in.recent, func(s slice) bool { return s.holder == f })
	g.shares.giveBack(f.class, f.admitted) // its sender may have turned to another store
	f.admitted = 0
	clock.Wake(in.ended)
}
