package resultdb_test

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// A large ledger's full backup takes longer than a reader will wait. It used to be given up then, and begun again, for ever.
func TestASlowFullBackupEnds(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.archive.FullTakes.Store(int64(6 * time.Second))
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 3))
	shown, _ := k.list(t, "")
	eventually(t, "the backup has caught up", func() bool { return !k.Standing().NotBackedUp })
	b.archive.FullTakes.Store(0)
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

func TestAFailedIncrementalBackupNeedsNoFullOne(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	b.archive.FullTakes.Store(int64(time.Hour))
	b.archive.Full.Store(true)
	k.fill(t, frame.SetOf(1))
	shown, _ := k.list(t, "")
	b.archive.Full.Store(false)
	eventually(t, "the backup has caught up", func() bool { return !k.Standing().NotBackedUp })
	b.archive.FullTakes.Store(0)
	b.lose()
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}

// Readers used to go on after five seconds. If the keeper and the ledger were lost then, a restore lacked what they had seen, and had no doubt.
func TestSlowStoresLoseNoResultThatWasShown(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.SetOf(0))
	k.list(t, "")
	b.archive.Hung.Store(true)
	k.fill(t, frame.Span(1, 4))
	time.AfterFunc(12*time.Second, func() { b.archive.Hung.Store(false) })
	shown, _ := k.list(t, "")
	k.stop()
	b.lose()
	k = b.open("one that remembers nothing")
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	k.holds(t, shown)
}
