package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ext4 is told to save nothing that it was not asked to: no commit on a timer
	// in a drill's time, no flush to cover for a missing fsync before a rename.
	mountOptions = "discard,noinit_itable,noauto_da_alloc,commit=3600"

	shutdownIoctl = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush    = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH

	// unmountPatience covers a reader that has a file open for a moment.
	unmountPatience = 30 * time.Second
)

// A Volume is one mounted disk. It is not safe for concurrent use.
type Volume struct {
	pool   *Pool
	at     string
	size   int64
	image  *os.File
	device *os.File // nil while not mounted

	// These last through a power cut and a restore.
	full bool
	rate int64
}

// A Snapshot is what a power cut at one instant would have left on a volume.
type Snapshot struct{ image *os.File }

// Close frees the snapshot's space.
func (s *Snapshot) Close() error { return s.image.Close() }

// Mount makes an empty volume and mounts it at an existing directory.
func (p *Pool) Mount(at string, size int64) (*Volume, error) {
	v := &Volume{pool: p, at: at, size: size - size%(1<<20)}
	if err := v.Wipe(); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

// Wipe swaps the disk for an empty one. No process may be using it.
func (v *Volume) Wipe() error {
	image, err := newImage(v.pool.dir, v.size)
	if err != nil {
		return err
	}
	err = format(image, "mkfs.ext4", "-q", "-F", "-b", strconv.Itoa(sector), "-m", "0", "-O", "has_journal", "-J", "size=32",
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard")
	if err != nil {
		return errors.Join(err, image.Close())
	}
	if err := v.swap(image); err != nil {
		return err
	}
	root, err := os.Open(v.pool.mounts.Path(v.at))
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(root.Name(), "lost+found")), root.Sync(), root.Close())
}

// swap takes an image over, and mounts it in place of the one before.
func (v *Volume) swap(image *os.File) error {
	if err := v.unplug(); err != nil {
		return errors.Join(err, image.Close())
	}
	if v.image != nil {
		defer v.image.Close()
	}
	v.image = image
	return v.mount()
}

func (v *Volume) mount() error {
	device, err := attach(v.image)
	if err != nil {
		return err
	}
	// A limit outlives a process that was killed before it could lift it.
	err = errors.Join(
		throttle(device, 0),
		v.pool.mounts.Do(func() error { return unix.Mount(device.Name(), v.at, "ext4", unix.MS_NOATIME, mountOptions) }),
	)
	if err != nil {
		return errors.Join(fmt.Errorf("mounting %s: %w", v.at, err), device.Close())
	}
	v.device = device
	if v.full {
		err = v.SetFull(true)
	}
	return errors.Join(err, v.Throttle(v.rate))
}

// unplug stops the file system without letting it write any more, and unmounts it.
func (v *Volume) unplug() error {
	if v.device == nil {
		return nil
	}
	root, err := os.Open(v.pool.mounts.Path(v.at))
	if err != nil {
		return err
	}
	err = errors.Join(throttle(v.device, 0), unix.IoctlSetPointerInt(int(root.Fd()), shutdownIoctl, noLogFlush), root.Close())
	if err != nil {
		return fmt.Errorf("shutting down %s: %w", v.at, err)
	}
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err = v.pool.mounts.Do(func() error { return unix.Unmount(v.at, 0) })
		if !errors.Is(err, unix.EBUSY) || time.Since(start) > unmountPatience {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("unmounting %s: %w", v.at, err)
	}
	device := v.device
	v.device = nil
	return device.Close()
}

// CutPower loses what was not synced, and mounts the volume again. No process
// may be using it.
func (v *Volume) CutPower() error {
	if err := v.unplug(); err != nil {
		return err
	}
	return v.mount()
}

// Snapshot needs a volume from a snapshot pool, which may be in use.
func (v *Volume) Snapshot() (*Snapshot, error) {
	image, err := v.pool.clone(v.image)
	if err != nil {
		return nil, err
	}
	return &Snapshot{image}, nil
}

// Restore puts the volume back as it was. No process may be using it.
func (v *Volume) Restore(s *Snapshot) error {
	image, err := v.pool.clone(s.image)
	if err != nil {
		return err
	}
	return v.swap(image)
}

// SetFull makes every write that needs a new block fail with ENOSPC, or no
// longer. It reserves the whole disk for ext4 itself: a file of ballast would
// leave the node whatever it freed.
func (v *Volume) SetFull(full bool) error {
	if v.device == nil {
		return fmt.Errorf("%s is not mounted", v.at)
	}
	v.full = full
	reserved := int64(4096) // ext4's default, in blocks
	if full {
		reserved = v.size/sector - 1
	}
	setting := filepath.Join("/sys/fs/ext4", filepath.Base(v.device.Name()), "reserved_clusters")
	return os.WriteFile(setting, strconv.AppendInt(nil, reserved, 10), 0)
}

// Throttle limits writes to the device, in bytes a second. 0 lifts the limit.
func (v *Volume) Throttle(rate int64) error {
	if v.device == nil {
		return fmt.Errorf("%s is not mounted", v.at)
	}
	v.rate = rate
	return throttle(v.device, rate)
}

// Close destroys the volume. No process may be using it.
func (v *Volume) Close() error {
	if v.image == nil {
		return nil
	}
	return errors.Join(v.unplug(), v.image.Close())
}
