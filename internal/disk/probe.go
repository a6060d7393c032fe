package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// probeBlocks is how many places a probe tries, so that one bad sector does not condemn a disk.
const probeBlocks = 3

// probe finds out whether the disk works, by writing, syncing and reading a block.
// A disk that fails it has failed for good: it makes no more changes, and frees nothing.
func (d *Disk) probe() error {
	return d.probes.join(struct{}{}, func([]struct{}) error {
		if err := d.failure(); err != nil {
			return err
		}
		var err error
		for block := range int64(probeBlocks) {
			if err = d.probeAt(block * alignment); err == nil || shortage(err) {
				return nil
			}
		}
		d.failed.Store(new(fmt.Errorf("%w: %v", ErrOutOfService, err))) //nolint:errorlint // the cause must not pass for a bad copy
		return d.failure()
	})
}

func (d *Disk) probeAt(offset int64) error {
	// This comes first, since an unmounted disk leaves an empty directory in which all the rest would work.
	if err := d.fs.SyncDir(dataDir); err != nil {
		return err
	}
	f, err := d.fs.Open(probeName, true)
	if errors.Is(err, os.ErrNotExist) {
		f, err = d.fs.Create(probeName, true)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	block := makeAligned(alignment)
	if _, err := f.WriteAt(block, offset); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	_, err = f.ReadAt(block, offset)
	return err
}

// failure is why the disk has failed, or nil.
func (d *Disk) failure() error {
	if err := d.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// explainReadError decides whose fault a read's error is. Stored bytes count as corrupt only on a disk that works.
func (d *Disk) explainReadError(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if failure := d.probe(); failure != nil {
		return failure
	}
	return err
}

// explainChangeError explains a change's error by the disk's failure, if it has failed.
func (d *Disk) explainChangeError(err error) error {
	if err == nil || shortage(err) {
		return err
	}
	return cmp.Or(d.probe(), err)
}

// shortage reports whether an error is a lack of room, memory or descriptors, which says nothing against a disk.
func shortage(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}
