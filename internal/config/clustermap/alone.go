package clustermap

import (
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Before keepers call a frame lost, they ask the buffers that some map has given its stream. A buffer that has no map
// must therefore take no other stream, whatever its own file says. See auth/streams.go.

// HearKeeperWithoutMap notes that a keeper which lists this node has no map either. That keeper asks every buffer.
func (h *Holder) HearKeeperWithoutMap() { h.clusterHasNone.Store(true) }

// Doubt says why a buffer cannot tell whether one of the streams in its cluster.Live is really its own, or is nil.
func (h *Holder) Doubt(stream string) error {
	s := h.state.Load()
	if slices.Contains(s.Closed, h.self.Name) {
		return fmt.Errorf("%w whether it is removed", auth.ErrUnheard)
	}
	if s.Serial > 0 || h.clusterHasNone.Load() || slices.Contains(h.takesAlone, stream) {
		return nil
	}
	return fmt.Errorf("%w whether the file that gives it stream %s was applied", auth.ErrUnheard, stream)
}

// MayStray reports whether the buffer, if it lost its disk, might take a stream that no map has given it. That is so if
// the cluster's first file was changed before the first start, and this machine kept its secrets.
func (h *Holder) MayStray() bool {
	everTook := h.state.Load().EverTook
	return slices.ContainsFunc(h.takesAlone, func(stream string) bool {
		return len(everTook[stream]) > 0 && !slices.Contains(everTook[stream], h.self.Name)
	})
}
