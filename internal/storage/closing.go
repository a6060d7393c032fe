package storage

import (
	"context"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// closingTimes goes by the first of a frame's contents.
func (h *Host) closingTimes(_ context.Context, _ wire.Peer, keys []frame.Key) ([]int64, error) {
	closed := make([]int64, len(keys))
	for i, key := range keys {
		if err := key.Check(); err != nil {
			return nil, wire.Errorf(http.StatusBadRequest, "%w", err)
		}
		if copies, _ := h.Disk.Stat(key); len(copies) > 0 { // another machine may know
			closed[i] = slices.MinFunc(copies, frame.Copy.Compare).Closed
		}
	}
	return closed, nil
}
