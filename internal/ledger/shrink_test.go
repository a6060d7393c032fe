package ledger

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const fillerSize = 96 << 20

// grow adds fillerSize to a database, in a bucket that neither etcd nor the checksum knows, and deletes it again unless it is to stay.
func grow(t *testing.T, path string, stay bool) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	check(t, err)
	name, value := []byte("filler"), make([]byte, 1<<20)
	check(t, db.Update(func(tx *bbolt.Tx) error {
		filler, err := tx.CreateBucket(name)
		for i := 0; err == nil && i < fillerSize/len(value); i++ {
			err = filler.Put([]byte{byte(i)}, value)
		}
		return err
	}))
	if !stay {
		check(t, db.Update(func(tx *bbolt.Tx) error { return tx.DeleteBucket(name) }))
	}
	check(t, db.Close())
}

// Bug 510. It counts the whole process's allocations, so it is not parallel.
func TestADatabaseIsCheckedWithoutBeingHeldInMemory(t *testing.T) {
	dir := t.TempDir()
	path := datadir.ToBackendFileName(dir)
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	grow(t, path, true)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := checkData(dir)
	check(t, err)
	check(t, shrink(path))
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > fillerSize/4 {
		t.Errorf("a database of %d MiB took %d MiB to check", fillerSize>>20, took>>20)
	}
}

// Bug 510. A file that grew while a site was dark must not keep its size for good.
func TestAMemberGivesBackFreePagesWhenItStarts(t *testing.T) {
	const victim = "corbel-ledger-0"
	b := newBench(t, "guarded", 1)
	b.write(50)
	b.verify()
	b.kill(victim)
	path := datadir.ToBackendFileName(b.data(victim))
	grow(t, path, false)
	for range 2 { // the second start checks the copy
		b.start(victim)
		b.verify()
		b.kill(victim)
	}
	b.expectNoDamage()
	info, err := os.Stat(path)
	if check(t, err); info.Size() >= fillerSize {
		t.Errorf("the file still has %d MiB", info.Size()>>20)
	}
}
