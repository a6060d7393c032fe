package storage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// survey says which frames of a run the disks have, for a deletion to name.
func (h *Host) survey(run uint64) (extents []inventory.Extent, _ error) {
	for s, holding := range h.Disk.Holdings() {
		if s.Run != run || !s.Raw() {
			continue
		}
		copies, err := h.Disk.Select(s, holding.All())
		if err != nil {
			return nil, err
		}
		if len(copies) > 0 {
			extents = append(extents, inventory.ExtentOf(s.Stream, copies))
		}
	}
	return extents, nil
}

// Purge removes the copies that purged deletions name, and has the inventory publish those that are left.
// A deletion stays in its run's record, so a copy that comes back with an old disk goes again.
func (h *Host) Purge() error {
	if h.Foreign() != nil { // the deletion may be from one disk, and the copies on another
		return nil
	}
	h.mu.Lock()
	withheld := h.inventory.Withheld()
	h.mu.Unlock()
	runs, notes := map[uint64]bool{}, map[string][]byte{}
	for _, s := range slices.SortedFunc(maps.Keys(withheld), frame.Series.Compare) {
		copies, err := h.Disk.Select(s, withheld[s].All())
		if err != nil {
			return err
		}
		deletion := h.Run(s.Run).Deletion
		if copies = slices.DeleteFunc(copies, func(c frame.Copy) bool { return !deletion.Removes(c) }); len(copies) == 0 {
			h.change(func(inv *inventory.Inventory) { inv.Publish(s, withheld[s], deletion) })
			continue
		}
		if err := h.Disk.Delete(copies...); err != nil {
			return err
		}
		runs[s.Run], notes[notePrefix+s.String()] = true, nil
	}
	for run := range runs {
		if err := cmp.Or(h.Disk.PutNotes(notes), h.Disk.FinishDeletion(run, h.Run(run).Deletion.Removes)); err != nil {
			return err
		}
	}
	return nil
}
