package drill

import (
	"context"
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/drill/history"
)

const (
	// The host is tried every probeEvery, and has stalled if a try takes stallAfter longer than that.
	probeEvery = 250 * time.Millisecond
	stallAfter = 500 * time.Millisecond
)

// watchHost records when the machine itself kept the drill waiting, for a processor or for
// its disk, until ctx ends. Every node shares those, so that is a fault which the scenario lacks.
func (d *drill) watchHost(ctx context.Context) error {
	file, err := os.Create(d.path("probe"))
	if err != nil {
		return err
	}
	defer file.Close()
	note := func(of string, due history.Time) {
		if late := history.Now() - due; late.Sub(0) > stallAfter {
			d.Record(history.Event{Stall: &history.Stall{Of: of, At: due, Took: late}})
		}
	}
	for due := history.Now().Add(probeEvery); clock.Sleep(ctx, probeEvery); due = history.Now().Add(probeEvery) {
		note("processors", due)
		began := history.Now()
		if _, err := file.WriteAt([]byte{1}, 0); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		note("disk", began)
	}
	return nil
}
