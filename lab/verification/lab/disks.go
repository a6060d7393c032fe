package lab

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// diskFound is, in seconds, docs/disks.md's "about eight" in which a bad disk leaves service.
const diskFound = 10

var diskActs = []act{
	{"a store's disk fails while one hangs at the other site, and the first is replaced", func(s *stage, a, b string) {
		failed := []*node{slices.MaxFunc(s.at(a, "store"), func(x, y *node) int { return cmp.Compare(x.volume.dataBytes(), y.volume.dataBytes()) })}
		size := failed[0].volume.dataBytes()
		s.require("bad-disks", size > 10_000_000, "the disk that is about to fail has frames: %d bytes", size)
		restart := s.failDisks(failed, 1)
		thaw := s.hangDisks(s.oneEach(b, "store"), 1)
		s.wait(diskFound)
		s.clients.Sweep(s.ctx)
		s.requireDiskShownOut(a, failed[0])
		thaw() // a frame may have been on just these two
		s.awaitWhole("bad-disks", "with a disk dead")
		s.clients.Sweep(s.ctx)
		restart()
		s.hold(0, s.killThen(record.Wipe, failed, func(v volume) error {
			if v != failed[0].volume {
				return nil
			}
			return v.wipe()
		}))
	}},
	{"a site is dark until frames are only held, and then a store's disks fail at the other", func(s *stage, a, b string) {
		heal := s.cut(a)
		s.wait(20)
		restart := s.failDisks(s.oneEach(b, "store"), 2)
		heal()
		s.wait(diskFound)
		s.carryOn(noneStranded)
		restart()
	}},
}

// relayActs leave buffers without their disks, so that they must relay their frames.
var relayActs = []act{
	{"all the disks of a store hang, and a buffer's, and a ledger member's in each location", func(s *stage, a, b string) {
		thaw := s.hangDisks(slices.Concat(s.oneEach(a, "buffer", "store", "ledger"), s.oneEach(b, "ledger"), s.oneEach(readout, "ledger")), 2)
		s.wait(diskFound)
		s.carryOn(noneStranded)
		thaw()
	}},
	{"both buffers' disks fail, and those of the readout's ledger members, and all those of a store", func(s *stage, a, _ string) {
		restart := s.failDisks(append(s.all(readout), s.oneEach(a, "store")...), 2)
		failed := time.Now()
		s.wait(diskFound)
		s.carryOn(failed)
		restart()
		s.awaitWhole("bad-disks", "with the disks back")
	}},
}

// carryOn requires that bad disks hold nothing up: their copies are replaced, and new frames are saved and processed.
// If a buffer's and a store's disks failed together, at strandedAt, an earlier frame may be on those alone.
// docs/disks.md has it unknown until they return, and the caller must demand it then.
func (s *stage) carryOn(strandedAt time.Time) {
	const check = "bad-disks"
	s.clients.Sweep(s.ctx)
	s.eventually(check, "both sites have every frame that is not stranded, with disks out of service", s.whole(strandedAt))
	frames := s.send(check, 3_000_000)
	s.awaitSaved(check, frames)
	s.awaitAtBothSites(check, frames)
	s.requireOK(check, "prompt", frames)
	s.clients.Sweep(s.ctx)
}

func (s *stage) requireDiskShownOut(site string, store *node) {
	const check = "bad-disks"
	status, err := s.command("status", "--site", site)
	s.require(check, strings.Contains(status, store.volume.dir()), "status names the failed disk %s: %v\n%s", store.volume.dir(), err, status)
	ready := s.Client.Get(s.ctx, store.URL()+"/readyz")
	s.require(check, ready.OK(), "%s still has a disk, and is ready: %v", store.Name, ready)
}

// onFirstDisks does something to a node's first few disks.
func onFirstDisks(count int, do func(volume) error) func(*node) error {
	return func(n *node) error { return onDisks(do)(&node{disks: n.disks[:min(count, len(n.disks))]}) }
}

// failDisks fails up to count disks of each node. They are remounted while the nodes are stopped, which is a fault of its own.
func (s *stage) failDisks(nodes []*node, count int) func() {
	fail := func(n *node) error {
		n.doomed.Store(n.Role == "ledger") // docs/ledger.md: it ends when it cannot start again
		return onFirstDisks(count, volume.fail)(n)
	}
	over := s.strike(record.FailDisk, nodes, fail, func(*node) error { return nil })
	return func() {
		restart := s.strike("kill", nodes, func(n *node) error { return errors.Join(n.kill(), onFirstDisks(count, volume.remount)(n)) }, s.start)
		over()
		restart()
	}
}

// hangDisks hangs up to count disks of each node.
func (s *stage) hangDisks(nodes []*node, count int) func() {
	return s.strike(record.HangDisk, nodes, onFirstDisks(count, volume.hang), onFirstDisks(count, volume.thaw))
}
