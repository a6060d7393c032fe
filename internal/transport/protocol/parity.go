package protocol

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// These are a keeper's messages about parities.
var (
	Rebuild    = method[RebuildRequest, Done]("rebuild", cluster.Keeper)
	DropParity = method[parity.Whereabouts, Done]("drop-parity", cluster.Keeper)
)

// A RebuildRequest asks a store to work out a frame from the rest of its group, and to keep it as an extra copy.
type RebuildRequest struct {
	Frame frame.Key
	Size  int64 // an estimate
	Rank  link.Rank
	parity.Whereabouts
}

// Check refuses a request for anything but a frame.
func (r RebuildRequest) Check() error {
	if !r.Frame.Series().Raw() {
		return errors.New("only frames have parities")
	}
	if r.Rank >= link.Ranks {
		return errors.New("no such rank")
	}
	return r.Frame.Check()
}
