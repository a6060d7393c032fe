package ledger

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	readout  = cluster.Readout
	ridgeway = local.Ridgeway
	corbel   = local.Corbel
)

// amnesia leaves Ridgeway down, with the only memory of 100 acknowledged writes,
// and the other two locations up: Corbel missed them, and the readout forgot.
func amnesia(b *bench, disk string) {
	b.write(10)
	b.kill(b.at(readout)...)
	forget := b.backUp(b.at(readout)...)
	if disk == "empty" {
		forget = func() { b.wipe(b.at(readout)...) }
	}
	b.start(b.at(readout)...)
	for _, name := range b.at("") {
		b.lost(name) // a read through each, so all have the first ten
	}

	b.kill(b.at(corbel)...)
	b.write(100)
	b.kill(b.at(readout, ridgeway)...)
	forget()
	b.start(b.at(readout)...)
	// Plain etcd would not start afresh if it could already ask Corbel.
	b.until("the readout to have a log", func(context.Context) bool { return wal.Exist(datadir.ToWALDir(b.data("readout-ledger-0"))) })
	b.start(b.at(corbel)...)
}

// The reason for the guard. If this fails, etcd has changed, and the guard may no longer be needed.
func TestPlainEtcdLosesAcknowledgedWrites(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			b := newBench(t, "plain", 1)
			amnesia(b, disk)
			b.write(1)
			if lost := b.lost("corbel-ledger-0"); lost != 100 {
				t.Fatalf("%d acknowledged writes were lost, not the 100 expected", lost)
			}
		})
	}
}

func TestGuardKeepsAcknowledgedWrites(t *testing.T) {
	for _, perLocation := range []int{1, 3} {
		for _, disk := range []string{"empty", "old"} {
			t.Run(fmt.Sprintf("%s/%d members", disk, 3*perLocation), func(t *testing.T) {
				b := newBench(t, "guarded", perLocation)
				b.ready(b.at("")...)
				amnesia(b, disk)
				b.refuses()
				b.start(b.at(ridgeway)...)
				b.verify()
			})
		}
	}
}

// Corbel's log is sound, but lacks what was committed while it was dark.
func TestALedgerWhoseMajorityLostItsDisksWaits(t *testing.T) {
	b := newBench(t, "guarded", 1)
	b.ready(b.at("")...)
	b.write(10)
	b.lost("corbel-ledger-0") // a read through it, so it has the first ten
	b.kill(b.at(corbel)...)
	b.write(10)
	b.kill(b.at(readout, ridgeway)...)
	bringBack := b.backUp(b.at(ridgeway)...)
	b.wipe(b.at(readout, ridgeway)...)
	b.start(b.at("")...)
	b.refuses()

	b.kill(b.at(ridgeway)...)
	bringBack()
	b.start(b.at(ridgeway)...)
	b.verify()
}

// The old disk has the longer log, and has seen more elections. It must not win the next one, or make the leader
// panic.
func TestADiskFromBeforeARestoreIsSetAside(t *testing.T) {
	b := newBench(t, "guarded", 1)
	for range 2 {
		b.ready(b.at("")...)
		b.write(50)
		b.kill(b.at("")...)
		b.start(b.at("")...)
	}
	b.verify()
	b.kill(b.at("")...)
	bringBack := b.backUp(b.at(corbel)...)
	b.wipe(b.at("")...)
	clear(b.acked)
	b.start(b.at("")...)
	b.verify()

	b.kill(b.at("")...)
	bringBack()
	b.start(b.at("")...)
	b.verify()
	if !wal.Exist(datadir.ToWALDir(b.data("corbel-ledger-0") + ".replaced")) {
		t.Error("the old data was not kept")
	}
}

// The ledger is begun again with its members in another number. One then comes back with its disk from before.
func TestADiskFromBeforeTheMembersChangedIsSetAside(t *testing.T) {
	const name = "corbel-ledger-0"
	before := newBench(t, "guarded", 1)
	before.write(10)
	before.verify()
	before.kill(before.at("")...)

	t.Run("grown", func(t *testing.T) {
		b := newBench(t, "guarded", 3)
		b.write(10)
		b.verify()
		b.kill(b.at("")...)
		b.wipe(name)
		check(t, os.Rename(before.data(name), b.data(name)))
		b.failsToStart(name, "the ledger was created with") // alone, it cannot know that its data is of no more use
		b.start(slices.DeleteFunc(b.at(""), func(other string) bool { return other == name })...)
		b.ready(slices.DeleteFunc(b.at(""), func(other string) bool { return other == name })...)
		b.start(name)
		b.verify()
		if !wal.Exist(datadir.ToWALDir(b.data(name) + ".replaced")) {
			t.Error("the old data was not kept")
		}
	})
}
