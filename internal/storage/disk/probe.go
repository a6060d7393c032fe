package disk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A disk works if real writes work: the first that fails, for anything but a shortage, fails the disk. It then
// makes no more changes, and frees nothing. A probe cannot overrule that. It only stands in where there is
// no real write to go by: on an idle disk, and to tell a bad copy from a dead disk when a read fails.

// probeBlocks is how many places a probe tries, so that one unreadable sector does not condemn a disk.
const probeBlocks = 3

// probe writes, syncs and reads a block, and fails the disk if it cannot.
func (d *Disk) probe() error {
	return d.probes.Join(struct{}{}, func([]struct{}) error {
		if err := d.failure(); err != nil {
			return err
		}
		var err error
		for block := range int64(probeBlocks) {
			if err = d.probeAt(block * alignment); err == nil || shortage(err) {
				return nil
			}
		}
		return d.fail(err)
	})
}

func (d *Disk) probeAt(offset int64) error {
	// This comes first, since all the rest would work in a directory that was emptied, moved or mounted over.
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

// fail ends the disk's service for good, and returns the first reason for that.
func (d *Disk) fail(cause error) error {
	if errno, ok := errors.AsType[unix.Errno](cause); ok { // first, since a status line may cut the rest off
		cause = fmt.Errorf("%w (%w)", errno, cause)
	}
	d.failed.CompareAndSwap(nil, new(fmt.Errorf("%w: %v", ErrOutOfService, cause))) //nolint:errorlint // the cause must not pass for a bad copy
	return d.failure()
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
	if !errors.Is(err, ErrCorrupt) || d.readOnly {
		return err
	}
	if failure := d.probe(); failure != nil {
		return failure
	}
	return err
}

// explainChangeError fails the disk if it is what made a change fail.
func (d *Disk) explainChangeError(err error) error {
	if systemError(err) && !shortage(err) {
		return d.fail(err)
	}
	return err
}

// systemError reports whether an error comes from the operating system.
func systemError(err error) bool { return errors.As(err, new(unix.Errno)) }

// shortage reports whether an error is a lack of room, memory or descriptors, which says nothing against a disk.
func shortage(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}
