package catalog

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Every buffer, store and keeper has every run's record in memory. That of a run of 240 streams is about 3 kB,
// so these bounds stop only a script that has run away.
const (
	maxOpenRunBytes = 4 * frame.MiB
	maxRunBytes     = 256 * frame.MiB // of all that are not deleted
)

// CheckRoomToOpen says why there is no room for the record of a run that is being opened, or is nil.
func (v *View) CheckRoomToOpen(opening inventory.RunRecord) error {
	open, all := opening.Size(), opening.Size()
	for _, r := range v.runs {
		if r.record.Opened == 0 || r.record.Deleted() {
			continue
		}
		size := r.record.Size()
		if all += size; !r.record.Ended {
			open += size
		}
	}
	const over = "the records of %s would take over %d MiB on every node: %s"
	switch {
	case open > maxOpenRunBytes:
		return fmt.Errorf(over, "the open runs", maxOpenRunBytes/frame.MiB, "end those that are over")
	case all > maxRunBytes:
		return fmt.Errorf(over, "all runs", maxRunBytes/frame.MiB, "have an admin delete old ones")
	}
	return nil
}
