package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/volume"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// This file has what faults do to a machine's disks. Disk i is the node's
// DataDirs()[i], and m.volumes[i] if the machine has volumes.

// disksStruckBy lists the disks that a fault strikes, if it strikes the machine.
func (m *machine) disksStruckBy(f scenario.Fault) []int {
	return f.DrawDisks(m.Name, len(m.DataDirs()))
}

// diskCondition adds up the faults on one disk.
func (m *machine) diskCondition(disk int) volume.Condition {
	var c volume.Condition
	for _, f := range m.faults {
		if !slices.Contains(m.disksStruckBy(f), disk) {
			continue
		}
		switch f.Do {
		case scenario.FillDisk:
			c.Full = true
		case scenario.FailDisk:
			c.Failed = true
		case scenario.HangDisk:
			c.Hung = true
		case scenario.SlowDisk:
			if rate := max(int64(f.To), 2); c.Rate == 0 || rate < c.Rate { // the kernel's least is 2
				c.Rate = rate
			}
		}
	}
	return c
}

// eachVolume goes on after an error, so that no volume is left frozen or mounted.
func (m *machine) eachVolume(fn func(disk int, v *volume.Volume) error) (err error) {
	for disk, v := range m.volumes {
		err = errors.Join(err, fn(disk, v))
	}
	return err
}

func (m *machine) settleDisks() error {
	return m.eachVolume(func(disk int, v *volume.Volume) error { return v.Set(m.diskCondition(disk)) })
}

// unblockDisks lets all writes complete, until the disks are settled again.
func (m *machine) unblockDisks() error {
	return m.eachVolume(func(_ int, v *volume.Volume) error {
		c := v.Condition()
		c.Hung, c.Rate = false, 0
		return v.Set(c)
	})
}

func (m *machine) cutPower() error {
	return m.eachVolume(func(_ int, v *volume.Volume) error { return v.CutPower() })
}

// wipe empties the disks that a fault strikes. If that is all of them, nothing
// is left in the node's directory.
func (m *machine) wipe(f scenario.Fault) error {
	struck, dirs := m.disksStruckBy(f), m.DataDirs()
	err := m.eachVolume(func(disk int, v *volume.Volume) error {
		if !slices.Contains(struck, disk) {
			return nil
		}
		return v.Wipe()
	})
	if err != nil || len(struck) < len(dirs) {
		return err
	}
	// Outside the mount namespace, this is the host's directory beneath the volumes.
	entries, err := os.ReadDir(m.Dir)
	for _, entry := range entries {
		if path := filepath.Join(m.Dir, entry.Name()); !slices.Contains(dirs, path) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (m *machine) snapshot(rollback scenario.Fault) error {
	return m.eachVolume(func(_ int, v *volume.Volume) error {
		s, err := v.Snapshot()
		if err == nil {
			m.snapshots[rollback.Seed] = append(m.snapshots[rollback.Seed], s)
		}
		return err
	})
}

func (m *machine) restore(rollback scenario.Fault) error {
	snapshots := m.snapshots[rollback.Seed]
	if len(snapshots) < len(m.volumes) {
		return fmt.Errorf("no snapshot was taken %s ago", rollback.Age)
	}
	return m.eachVolume(func(disk int, v *volume.Volume) error { return v.Restore(snapshots[disk]) })
}

func (m *machine) dropSnapshots(seed uint64) (err error) {
	for _, s := range m.snapshots[seed] {
		err = errors.Join(err, s.Close())
	}
	delete(m.snapshots, seed)
	return err
}
