package protocol

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// SliceTicket gets a ticket with which a reader can have all of a time slice's frames at one store, in one request.
var SliceTicket = method[SliceRequest, string]("slice-ticket", cluster.Keeper)

// A SliceRequest names a time slice, and the identity whose limit its bytes count against.
type SliceRequest struct {
	Run    uint64
	Frame  uint32
	Reader string
}

// Path is where a store serves the slice.
func (r SliceRequest) Path() string { return fmt.Sprintf("/v1/runs/%d/slices/%d", r.Run, r.Frame) }
