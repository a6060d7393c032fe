package buffer

import (
	"context"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Large uploads take turns. If many share the disk they all end late, and
// together; none fits in memory, and each is read back for both sites, which
// slows the disk again. A few at a time keep it just as busy.
const (
	largeUpload = 16 * frame.MiB
	maxTurns    = 3

	// turnWait bounds what slow or stalled senders can cost the others.
	turnWait = time.Second
)

type turns chan struct{}

// take waits for an upload's turn, but never for long, and never refuses it.
func (t turns) take(ctx context.Context, size int64) (end func()) {
	if size >= largeUpload {
		select {
		case t <- struct{}{}:
			return func() { <-t }
		case <-time.After(turnWait):
		case <-ctx.Done():
		}
	}
	return func() {}
}
