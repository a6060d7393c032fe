package resultstest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An Archive is a results.Archive. The zero value is empty, and it is safe for concurrent use.
type Archive struct {
	Dark   atomic.Bool  // Put fails
	Full   atomic.Bool  // PutBackup fails
	Hung   atomic.Bool  // PutBackup waits
	Forked atomic.Bool  // the ledger has gone backwards; until then Put panics if a key is given two contents
	Gets   atomic.Int64 // counts the calls of Get
	// FullTakes is how many nanoseconds PutBackup needs for a full backup.
	FullTakes atomic.Int64
	// PurgedRun is a run that the stores have purged, or 0.
	PurgedRun atomic.Uint64

	sums    sync.Map // by key: the first
	objects sync.Map // by name
	backups sync.Map // by backupName
	shown   sync.Map // by keeper, for its last full backup and its last incremental one
}

type backupName struct {
	keeper string
	number int
}

type name struct {
	key frame.Key
	sum frame.Sum
}

// Put stores an object, unless a site is dark.
func (a *Archive) Put(ctx context.Context, key frame.Key, data []byte) error {
	if a.Dark.Load() {
		return errors.New("a site is dark")
	}
	return a.PutHere(ctx, key, data)
}

// PutBackup keeps a backup in place of its keeper's last one of that number, unless the stores are full or hang.
func (a *Archive) PutBackup(ctx context.Context, b *results.Backup) error {
	if b.Number == 0 {
		clock.Sleep(ctx, time.Duration(a.FullTakes.Load()))
	}
	for a.Hung.Load() && clock.Sleep(ctx, time.Millisecond) {
		continue
	}
	if a.Full.Load() || ctx.Err() != nil {
		return errors.New("no store took it")
	}
	a.backups.Store(backupName{b.Keeper, b.Number}, b.Bytes())
	a.shown.Store(backupName{b.Keeper, min(b.Number, 1)}, b.Shown())
	return nil
}

// Shown is the marks of each keeper's last backup, unless a test has chosen to fork the ledger.
func (a *Archive) Shown(context.Context) (all []results.Marks, silent []string) {
	for _, marks := range a.shown.Range {
		if !a.Forked.Load() {
			all = append(all, marks.(results.Marks))
		}
	}
	return all, nil
}

// Backups is what results.Evidence wants: the backups of the named keepers, or of all.
func (a *Archive) Backups(keepers ...string) [][]byte {
	all := [][]byte{}
	for n, data := range a.backups.Range {
		if len(keepers) == 0 || slices.Contains(keepers, n.(backupName).keeper) {
			all = append(all, data.([]byte))
		}
	}
	return all
}

// Enlist has nothing to do, since a test gives a restore its own evidence.
func (a *Archive) Enlist(context.Context, func() results.Marks) {}

// DestroyBackup loses one of a keeper's backups.
func (a *Archive) DestroyBackup(keeper string, number int) {
	a.backups.Delete(backupName{keeper, number})
}

// PutHere stores an object.
func (a *Archive) PutHere(_ context.Context, key frame.Key, data []byte) error {
	sum := frame.SumOf(data)
	if first, _ := a.sums.LoadOrStore(key, sum); first != sum && !a.Forked.Load() {
		panic(fmt.Sprintf("%s was given other bytes", key))
	}
	a.objects.Store(name{key, sum}, data)
	return nil
}

// HasHere reports whether the first object of that name is still there.
func (a *Archive) HasHere(key frame.Key) bool {
	sum, ok := a.sums.Load(key)
	if ok {
		_, ok = a.objects.Load(name{key, sum.(frame.Sum)})
	}
	return ok
}

// Has is HasHere, since there is one site.
func (a *Archive) Has(key frame.Key) bool { return a.HasHere(key) }

// Quorum is that of a small cluster.
func (a *Archive) Quorum() int { return 1 }

// Purged is true of the run in PurgedRun.
func (a *Archive) Purged(run uint64) bool { return run == a.PurgedRun.Load() }

// Incarnation is that of a cluster that is never wiped.
func (a *Archive) Incarnation(uint64) (uint64, error) { return 7, nil }

// Found has nothing to do.
func (a *Archive) Found(context.Context, uint64) error { return nil }

// Copies lists the objects.
func (a *Archive) Copies() (copies []frame.Copy) {
	for n := range a.objects.Range {
		copies = append(copies, frame.Copy{Key: n.(name).key, Sum: n.(name).sum, Mark: frame.Primary})
	}
	return copies
}

// Destroy loses an object.
func (a *Archive) Destroy(c frame.Copy) { a.objects.Delete(name{c.Key, c.Sum}) }

// Get returns an object.
func (a *Archive) Get(_ context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	a.Gets.Add(1)
	if data, ok := a.objects.Load(name{key, sum}); ok {
		return data.([]byte), nil
	}
	return nil, fmt.Errorf("%s is not in the archive", key)
}

// Expect does nothing, since no loss is recorded here.
func (*Archive) Expect(frame.Key) {}
