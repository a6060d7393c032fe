package storage

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// survey says which frames of a run the disks have, for a deletion to name.
func (h *Host) survey(run uint64) (extents []inventory.Extent, _ error) {
	withoutOrigin := map[frame.Sum]bool{}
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
		for _, c := range copies {
			if c.Origin == 0 {
				withoutOrigin[c.Sum] = true
			}
		}
	}
	h.consents.noteSurvey(run, withoutOrigin)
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
	unchecked, spared := h.reconsider()
	for s, holding := range withheld {
		unchecked[s] = unchecked[s].Union(holding.All())
	}
	runs, notes := map[uint64]bool{}, map[string][]byte{}
	for _, s := range slices.SortedFunc(maps.Keys(unchecked), frame.Series.Compare) {
		copies, err := h.Disk.Select(s, unchecked[s])
		if err != nil {
			return err
		}
		deletion := h.Run(s.Run).Deletion
		leaves, late := h.leaves(s.Run, deletion), slices.DeleteFunc(slices.Clone(copies), deletion.Removes)
		shown, purged, destroys := withheld[s], len(copies)-len(late), leaves.of(deletion)
		copies = slices.DeleteFunc(copies, func(c frame.Copy) bool { return !destroys(c) })
		if len(copies) == 0 {
			if purged > 0 {
				h.log.Warn("keeping hidden copies of a purged run, for want of an admin's warrant that is due; "+
					"to free them, run `butterfly run delete --now`", "series", s, "copies", purged)
				if shown = holdingOf(late, shown); spared[s.Run] == nil {
					spared[s.Run] = &leaves
				}
			}
			h.change(func(inv *inventory.Inventory) { inv.Publish(s, withheld[s], shown, deletion) })
			continue
		}
		if err := h.Disk.Delete(copies...); err != nil {
			return err
		}
		runs[s.Run], notes[notePrefix+s.String()] = true, nil
	}
	h.mu.Lock()
	h.spared = spared
	h.mu.Unlock()
	for run := range runs {
		deletion := h.Run(run).Deletion
		destroys := h.leaves(run, deletion).of(deletion)
		if err := cmp.Or(h.Disk.PutNotes(notes), h.Disk.FinishDeletion(run, destroys)); err != nil {
			return err
		}
	}
	return nil
}

// reconsider gives the frames of the spared runs that have other leaves by now, and the other spared runs.
func (h *Host) reconsider() (frames map[frame.Series]frame.Set, still map[uint64]*leaves) {
	frames, still = map[frame.Series]frame.Set{}, maps.Clone(h.spared)
	maps.DeleteFunc(still, func(run uint64, had *leaves) bool {
		return !reflect.DeepEqual(*had, h.leaves(run, h.Run(run).Deletion))
	})
	if len(still) < len(h.spared) {
		for s, holding := range h.Disk.Holdings() {
			if h.spared[s.Run] != still[s.Run] {
				frames[s] = holding.All()
			}
		}
	}
	return frames, still
}

// holdingOf is the part of a holding that some of its copies make up.
func holdingOf(copies []frame.Copy, whole frame.Holding) frame.Holding {
	part := frame.Holding{Doubled: inventory.ExtentOf("", copies).Doubled, Offline: whole.Offline}
	for _, c := range copies {
		if part.Marked[c.Mark] = part.Marked[c.Mark].With(c.Key.N); c.Mark != frame.Released {
			part.Bytes += c.Size
		}
	}
	return part
}
