package drill

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

const (
	// The machine is tried every probeEvery, and has stalled if a try takes over stallAfter.
	probeEvery = 500 * time.Millisecond
	stallAfter = 500 * time.Millisecond
)

// watchHost records when the machine itself kept the drill waiting, for a processor or for
// a disk, until ctx ends. The nodes share those, so that is a fault which the scenario lacks.
func (d *drill) watchHost(ctx context.Context) error {
	var probes errgroup.Group
	for name, dir := range d.rig.Disks() {
		probes.Go(func() error { return d.watchDisk(ctx, name, dir) })
	}
	for due := history.Now().Add(probeEvery); clock.Sleep(ctx, probeEvery); due = history.Now().Add(probeEvery) {
		d.noteStall("processors", due)
	}
	return probes.Wait()
}

func (d *drill) watchDisk(ctx context.Context, name, dir string) error {
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, 4096)
	for clock.Sleep(ctx, probeEvery) {
		began := history.Now()
		if _, err := file.Write(block); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		d.noteStall(name, began)
	}
	return nil
}

func (d *drill) noteStall(of string, since history.Time) {
	if now := history.Now(); now.Sub(since) > stallAfter {
		d.Record(history.Event{Stall: &history.Stall{Of: of, At: since, Took: now - since}})
	}
}
