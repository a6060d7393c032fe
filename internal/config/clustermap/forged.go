package clustermap

import (
	"errors"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Whoever has one keeper's key can write any map. The rules here leave an admin able to replace it: there is always
// room for a later map, and an honest keeper is always admitted to make that.
// See journal/bugs/bug-3801-a-forged-map-stays.md.

// serialRoom is how far a Serial may be above its map's SignatureNumber. In microseconds it is 285 years, so no clock
// is wrong by that much. Each new signature has a higher number, and so makes room above all earlier maps.
const serialRoom = 1 << 53

// ErrUnusable refuses a map that no honest keeper of this build makes.
var ErrUnusable = errors.New("the map cannot be used")

// SignatureNumberOf is a map's SignatureNumber, or 0 unless this cluster's authority has signed that.
func (h *Holder) SignatureNumberOf(m *Map) int64 {
	if _, err := h.signedFile(m); err != nil {
		return 0
	}
	return m.SignatureNumber
}

// Check fails with ErrUnusable for a map that cannot be read, or that no later one could replace.
func (h *Holder) Check(m *Map) error {
	file, err := h.Own.ParseBeside(m.File)
	switch {
	case err != nil:
		return fmt.Errorf("%w: that of epoch %d cannot be read: %w", ErrUnusable, m.Epoch, err)
	case file.Name != h.Own.Name:
		return fmt.Errorf("%w: it is that of a cluster named %s", ErrUnusable, file.Name)
	case m.Serial > serialRoom && m.Serial-serialRoom > h.SignatureNumberOf(m):
		return fmt.Errorf("%w: its serial is too high", ErrUnusable)
	case m.Epoch > uint64(m.Serial) || max(m.Applied, m.Declared, m.BufferLeft) > m.Serial:
		return fmt.Errorf("%w: it names a map that is later than itself", ErrUnusable)
	}
	return nil
}

// vouchedKeepers lists the keepers of the node's own file that a map leaves out with no signature to show for it.
func (h *Holder) vouchedKeepers(m *Map, shared *cluster.Config) (keepers []*cluster.Node) {
	for _, k := range h.Own.Select("", cluster.Keeper) {
		if shared.Lists(k) {
			continue
		}
		if signed, err := h.signedFile(m); err != nil || signed.Lists(k) {
			keepers = append(keepers, k)
		}
	}
	return keepers
}
