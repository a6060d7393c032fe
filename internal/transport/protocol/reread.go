package protocol

import (
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Reread has a store read some copies from its disks, and compare them with their checksums.
var Reread = method[RereadRequest, Rereading]("reread", cluster.Keeper)

// Vouch is List for a store that is about to delete a copy. It gives only primary copies, and reads each from its
// device first.
var Vouch = method[VouchRequest, []frame.Copy]("vouch", cluster.Store)

// A VouchRequest names the copies. They are read in their disks' spare time, unless the drop is pressing.
type VouchRequest struct {
	Selection
	Pressing bool
}

// A RereadRequest names the copies, and the identity whose limit their bytes count against.
type RereadRequest struct {
	Selection
	Reader string
}

// A Rereading answers a RereadRequest. A copy that could not be read for another cause is in neither list.
type Rereading struct{ Sound, Corrupt []frame.Copy }
