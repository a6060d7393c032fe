package worker

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Bug 3703.
func TestAFailureWaitsForRoomForItsLog(t *testing.T) {
	t.Parallel()
	b := newBench(t, script("cat; seq 3000 >&2; exit 1"), t.TempDir())
	b.site.full.Store(true)
	if report, _ := b.try(
		t.Context(),
		"p",
		"a",
		protocol.Job{},
	); report.State != work.Returned ||
		report.Cause != work.NoRoom {
		t.Errorf("though no store has its log, the attempt is %s: %s", report.State, report.Error)
	}
}
