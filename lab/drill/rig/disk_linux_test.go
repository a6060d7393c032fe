package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const manyDisks = "corbel-store-0" // it has three in these tests

func onDisk(disk int, file string) string { return fmt.Sprintf("disk-%d/%s", disk, file) }

// disksWhere lists the disks of manyDisks that pass a test.
func disksWhere(test func(disk int) bool) []int {
	return slices.DeleteFunc([]int{0, 1, 2}, func(disk int) bool { return !test(disk) })
}

func (r testRig) writeToEachDisk(file string, data []byte) {
	for disk := range 3 {
		r.check(r.writeSynced(manyDisks, onDisk(disk, file), data))
	}
}

func (r testRig) pid(node string) (pid int) {
	m := r.machine(node)
	r.check(m.locked(func() error { pid = m.process.pid; return nil }))
	return pid
}

func TestEachDiskIsAFileSystemOfItsOwn(t *testing.T) {
	r := startWithDisks(t, 3)
	devices := map[uint64]bool{}
	for _, dir := range []string{".", "disk-0", "disk-1", "disk-2"} {
		var stat syscall.Stat_t
		r.check(syscall.Stat(r.path(manyDisks, dir), &stat))
		devices[stat.Dev] = true
	}
	if len(devices) != 4 {
		t.Errorf("the host and three disks are %d devices", len(devices))
	}
}

func TestFaultsOfSomeDisksSpareTheOthers(t *testing.T) {
	// Each probe says whether a disk shows its fault. One that waits gives up when the fault ends.
	type probe func(r testRig, file string) bool
	fails := func(want error) probe {
		return func(r testRig, file string) bool {
			return errors.Is(r.writeSynced(manyDisks, file, make([]byte, 200_000)), want)
		}
	}
	waits := func(r testRig, file string) bool {
		done := make(chan error, 1)
		go func() { done <- r.writeSynced(manyDisks, file, make([]byte, 200_000)) }()
		r.t.Cleanup(func() { r.check(<-done) })
		time.Sleep(3 * time.Second)
		return len(done) == 0
	}
	for do, shows := range map[string]probe{
		"fail_disk, disks: 1":            fails(syscall.EIO),
		"fill_disk, disks: 2":            fails(syscall.ENOSPC),
		"hang_disk, disks: 2":            waits,
		"slow_disk, disks: 1, to: 1kB/s": waits,
		"wipe, disks: 2":                 func(r testRig, file string) bool { return !r.has(manyDisks, file) },
	} {
		t.Run(do, func(t *testing.T) {
			r := startWithDisks(t, 3, "{at: 1s, target: corbel/store, do: "+do+"}")
			r.writeToEachDisk("file", nil)
			effect := r.play(0)
			struck := disksWhere(func(disk int) bool { return shows(r, onDisk(disk, "file")) })
			if want := effect.Disks[manyDisks]; !slices.Equal(struck, want) || len(want) != r.scenario.Faults[0].Disks {
				t.Errorf("it shows on disks %v, and was reported on %v", struck, want)
			}
			r.check(effect.Undo())
			r.writeToEachDisk("after", make([]byte, 200_000))
		})
	}
}

func TestOtherFaultsStrikeEveryDisk(t *testing.T) {
	r := startWithDisks(t, 3, "{at: 1s, do: corrupt, target: corbel/store, count: 3}", "{at: 2s, do: power_loss, target: corbel/store}",
		"{at: 3s, do: rollback, target: corbel/store, age: 9s}", "{at: 4s, do: wipe, target: corbel/store}")
	content := func(disk int) []byte { return testFrames.Content(frame.Key{N: uint32(disk)}) }
	for disk := range 3 {
		r.check(r.writeSynced(manyDisks, onDisk(disk, "old"), content(disk)))
	}
	r.Begin()
	r.writeToEachDisk("new", nil)
	r.play(0)
	for disk := range 3 {
		if stored, _ := os.ReadFile(r.path(manyDisks, onDisk(disk, "old"))); bytes.Equal(stored, content(disk)) {
			t.Errorf("the frame on disk %d is intact", disk)
		}
		r.check(os.WriteFile(r.path(manyDisks, onDisk(disk, "unsynced")), nil, 0o644))
	}
	r.check(r.writeSynced(manyDisks, "beside the disks", nil))
	for i, lost := range []string{"unsynced", "new", "old"} {
		having := func() []int { return disksWhere(func(disk int) bool { return r.has(manyDisks, onDisk(disk, lost)) }) }
		before := having()
		if r.play(i + 1); len(before) != 3 || len(having()) != 0 {
			t.Errorf("%s: %q was on disks %v, and is on %v", r.scenario.Faults[i+1], lost, before, having())
		}
	}
	if r.has(manyDisks, "beside the disks") {
		t.Error("the wipe of a whole machine left a file")
	}
}

func TestFailedDiskLeavesItsProcessAliveUntilTheRepair(t *testing.T) {
	r := start(t, "{at: 1s, do: fail_disk, target: [leader, ridgeway]}")
	nodes := map[string]int{testLeader: 0, "ridgeway-keeper-0": 0, "ridgeway-store-0": 0}
	for node := range nodes {
		nodes[node] = r.pid(node)
		r.check(r.writeSynced(node, "synced", nil))
	}
	effect := r.play(0)
	for node, pid := range nodes {
		if err := r.writeSynced(node, "new", nil); !errors.Is(err, syscall.EIO) || r.pid(node) != pid || !r.answers(r.Dialer("readout"), node, time.Minute) {
			t.Errorf("%s should answer, and its disk should not; a write got %v", node, err)
		}
	}
	r.check(effect.Undo())
	for node, pid := range nodes {
		if r.pid(node) == pid || !r.up(node) || !r.has(node, "synced") {
			t.Errorf("%s should have been restarted, with its file", node)
		}
	}
}

func TestNodeThatStopsItselfStartsAgainWhenTheFaultEnds(t *testing.T) {
	const store = "ridgeway-store-0"
	for _, fault := range []string{"fail_disk, target: ridgeway/store", "hang_disk, target: ridgeway/store", "cut, target: corbel"} {
		t.Run(fault, func(t *testing.T) {
			r := start(t, "{at: 1s, do: "+fault+"}")
			pid, effect := r.pid(store), r.play(0)
			r.check(syscall.Kill(pid, giveUp))
			eventually(t, "it stops answering", func() bool { return !r.answers(r.machine(store).host.Dial, store, time.Second) })
			if !slices.Contains(effect.Hit, store) {
				eventually(t, "it has ended", func() bool { return !r.up(store) })
			}
			if r.pid(store) != pid {
				t.Error("it was started again during the fault")
			}
			r.check(effect.Undo())
			eventually(t, "it is back", func() bool { return r.answers(r.Dialer("readout"), store, time.Second) })
			for len(r.crashes) > 0 {
				<-r.crashes
			}
		})
	}
}

func TestNodeCanBeKilledWhileItsDiskHangs(t *testing.T) {
	const store = "ridgeway-store-0"
	r := start(t, "{at: 1s, do: hang_disk, target: ridgeway/store}", "{at: 2s, do: power_loss, target: ridgeway/store}")
	r.play(0)
	r.check(syscall.Kill(r.pid(store), giveUp))
	time.Sleep(patienceWithDisk / 2)
	r.check(r.play(1).Undo())
	if !r.machine(store).volumes[0].Condition().Hung {
		t.Error("the loss of power ended the hang")
	}
}
