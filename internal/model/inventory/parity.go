package inventory

import "github.com/halcyon-daq/butterfly/internal/model/parity"

// List publishes that the store has a parity, or no longer has it.
func (inv *Inventory) List(l parity.Listing) {
	if inv.parities[l.Sum] == nil {
		inv.parities[l.Sum] = inv.changes.PushBack(&change{})
	}
	inv.touch(inv.parities[l.Sum]).parity = &l
	inv.urgent = inv.version
}

func sizeOfListing(l *parity.Listing) int {
	size := fixedBytes
	for _, row := range l.Rows {
		for _, key := range row {
			size += 4*numberBytes + len(key.Stream)
		}
	}
	return size
}
