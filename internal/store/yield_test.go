package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

func TestBackgroundReadsYieldToUrgentWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece, period = 10 * time.Millisecond, 10 * time.Second
		busy, hung := new(disk.Volume), new(disk.Volume)
		s := newReadScheduler([]*disk.Volume{busy, hung})
		ctx, stop := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer stop()
		readers.Go(func() { s.inTurn(ctx, hung, func() error { <-ctx.Done(); return nil }) })
		var pieces atomic.Int64
		for range 100 {
			readers.Go(func() {
				for ctx.Err() == nil {
					s.inTurn(ctx, busy, func() error { time.Sleep(piece); pieces.Add(1); return nil })
				}
			})
		}
		wantShare := func(want float64, when string) {
			t.Helper()
			pieces.Store(0)
			time.Sleep(period)
			if share := float64(pieces.Load()) * float64(piece) / float64(period); share < want-0.01 || share > want+0.01 {
				t.Errorf("%s, 100 readers take %.2f of the disk's time, not %.2f", when, share, want)
			}
		}
		wantShare(1, "with no urgent work")
		end := s.beginWork(link.FrameClass)
		wantShare(0.25, "beside urgent work")
		end()
		wantShare(1, "after it")
	})
}
