package catalog

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// maxRunBytes bounds the records of the runs that are not deleted, which are in the ledger and on every node.
// That of a run of 240 streams is about 3 kB, so the bound stops only a script that has run away.
const maxRunBytes = 128 * frame.MiB

// maxUnopened bounds the runs that only a frame or an end has begun, and that are not deleted. They have a bound of
// their own, so that a sender which has run away keeps nobody from opening a run.
const maxUnopened = 4096

// CheckRoomToBegin says why there is no room for the record of one more run that nobody has opened, or is nil.
// Such a run's frames are saved and listed all the same.
func (v *View) CheckRoomToBegin() error {
	if v.unopened >= maxUnopened {
		return fmt.Errorf("%d runs were never opened: open this one first, or have an admin delete those", v.unopened)
	}
	return nil
}

// countUnopened keeps the count for maxUnopened as a run's record is replaced.
func (v *View) countUnopened(was, now inventory.RunRecord) {
	counts := func(r inventory.RunRecord) bool { return r.Sequence != 0 && r.Opened == 0 && !r.Deleted() }
	v.unopened += inventory.CompareBools(counts(now), counts(was))
}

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
