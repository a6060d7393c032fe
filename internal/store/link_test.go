package store

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/gate"
)

// On a jammed link every transfer looks stuck. When none of those counted, the gate
// let in thousands more, and the jam outlasted its cause.
func TestOnlyAFewStuckTransfersAreLeftOutOfTheWindow(t *testing.T) {
	const size = 1000
	l := link{transfers: map[*transfer]struct{}{}}
	for n := range 10 * maxStuck {
		stuck := newTransfer(frame.Key{N: uint32(n)}, gate.Backfill, size)
		stuck.started, stuck.progress = true, time.Now().Add(-stuckAfter)
		l.transfers[stuck] = struct{}{}
		if report, _, _ := l.report(); report.Moving != int64(max(len(l.transfers)-maxStuck, 0))*size {
			t.Fatalf("%d stuck transfers weigh %d bytes", len(l.transfers), report.Moving)
		}
	}
}
