package store

import (
	"context"
	"io"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// A check is a read that nobody waits for: the scrubber's, or a witness's before a drop. It is a background read
// (yield.go), and gives way further: while work is late and its disk has writes waiting, it has only its class's share
// of that disk's time. Lateness alone would not do, since a short link can cause it for weeks.

// A turnTaker makes one read of a disk when that may be done.
type turnTaker func(ctx context.Context, v *disk.Volume, read func() error) error

// inSpareTime is the turnTaker of checks.
func (s *store) inSpareTime(ctx context.Context, v *disk.Volume, read func() error) error {
	q := s.readScheduler.queues[v]
	select {
	case q.checking <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-q.checking }()
	for time.Now().Before(q.checkDue) && v != nil && v.Writing() && s.gate.anyLate() {
		if !clock.Sleep(ctx, min(time.Until(q.checkDue), timeSlice)) {
			return ctx.Err()
		}
	}
	return s.readScheduler.inTurn(ctx, v, func() error {
		began := time.Now()
		err := read()
		took := min(time.Since(began), maxRest) // any longer, and it was stuck behind a sync
		q.checkDue = began.Add(time.Duration(float64(took) / leastShare[link.BackgroundClass]))
		return err
	})
}

// readWhole reads a copy to its end. The disk sets a rotten one aside, and repair does the rest.
func (s *store) readWhole(ctx context.Context, turn turnTaker, v *disk.Volume, to io.Writer, open opening) error {
	source, err := s.openInTurns(ctx, turn, v, false, open)
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = source.WriteTo(to)
	return err
}
