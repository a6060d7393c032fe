package catalog

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// maxRunBytes bounds the records of the runs that are not deleted, which every buffer, store and keeper has in memory.
// That of a run of 240 streams is about 3 kB, so the bound stops only a script that has run away.
const maxRunBytes = 256 * frame.MiB

// CheckRoomToOpen says why there is no room for the record of a run that is being opened, or is nil.
func (v *View) CheckRoomToOpen(opening inventory.RunRecord) error {
	all := opening.Size()
	for _, r := range v.runs {
		if r.record.Opened != 0 && !r.record.Deleted() {
			all += r.record.Size()
		}
	}
	if all > maxRunBytes {
		const over = "the records of all runs would take over %d MiB on every node: have an admin delete old ones"
		return fmt.Errorf(over, maxRunBytes/frame.MiB)
	}
	return nil
}
