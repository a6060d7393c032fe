package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
)

// errDamaged marks proof that a member's files are wrong: bytes that were read
// without an error, and that fail a checksum or contradict each other. An error
// that merely arises while etcd opens them proves nothing.
var errDamaged = errors.New("the member's data is damaged")

func damaged(proof error) error { return fmt.Errorf("%w: %w", errDamaged, proof) }

// checkData reads a member's files before etcd does, and changes none. It returns the
// databases: the member's own, and any that a leader has sent to take its place.
func checkData(dir string) (databases []string, err error) {
	if databases, err = filesEnding(datadir.ToSnapDir(dir), "db"); err != nil {
		return nil, err
	}
	var applied uint64 // the last entry that any of them holds
	for _, path := range databases {
		err := withFile(path, func(file []byte) error {
			if err := checkDatabase(file); err != nil {
				return damaged(fmt.Errorf("%s: %w", filepath.Base(path), err))
			}
			applied = max(applied, appliedIn(file))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}

	segments, err := filesEnding(datadir.ToWALDir(dir), ".wal")
	switch {
	case err != nil:
		return nil, err
	case len(segments) == 0 && applied > 0:
		return nil, damaged(errors.New("it has a database and no log"))
	case len(segments) == 0:
		return databases, nil
	}
	err = checkLog(datadir.ToWALDir(dir), applied)
	if _, unread := errors.AsType[syscall.Errno](err); err != nil && !unread {
		return nil, damaged(fmt.Errorf("its log: %w", err))
	}
	return databases, err
}

// withFile shows a file's bytes to use, unless it has none. They are mapped, since a database may be larger than the memory.
// The file is first read through, because a disk's error in a mapping would be a crash, and no error.
func withFile(path string, use func(file []byte) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := io.Copy(io.Discard, f)
	if err != nil || size == 0 {
		return err
	}
	file, err := syscall.Mmap(int(f.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("mapping %s: %w", path, err)
	}
	return errors.Join(use(file), syscall.Munmap(file))
}

// filesEnding lists a directory's files whose names end so. A directory that does not exist has none.
func filesEnding(dir, suffix string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

// appliedIn is the last entry of the log that a sound database holds.
func appliedIn(database []byte) (index uint64) {
	_ = readPages(database, func(bucket, key, value []byte) { // checkDatabase has read them
		if isMeta(bucket, key, schema.MetaConsistentIndexKeyName) && len(value) == 8 {
			index = binary.BigEndian.Uint64(value)
		}
	})
	return index
}

// checkLog decodes the log as etcd will. It does nothing but read, so an error that
// is not the operating system's comes from the bytes. A torn last record is no error.
func checkLog(dir string, applied uint64) (err error) {
	defer recoverAs(&err) // how etcd meets a record that it cannot decode
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return err
	}
	start := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	if applied < start.GetIndex() {
		return fmt.Errorf("it begins after entry %d, and the database ends at %d", start.GetIndex(), applied)
	}
	log, err := wal.OpenForRead(zap.NewNop(), dir, start)
	if err != nil {
		return err
	}
	defer log.Close()
	owner, state, entries, err := log.ReadAll()
	if err != nil {
		return err
	}
	if len(owner) == 0 {
		return errors.New("it does not say whose it is")
	}
	if last := start.GetIndex() + uint64(len(entries)); state.GetCommit() > last {
		return fmt.Errorf("it ends at entry %d, and says that %d is committed", last, state.GetCommit())
	}
	return nil
}

// recoverAs, when deferred, turns a panic into an error.
func recoverAs(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("%v", p)
	}
}
