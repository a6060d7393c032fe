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
	freeze *freeze  // nil while not frozen

	condition Condition // it lasts through a power cut, a wipe and a restore
}

// A Condition is what is wrong with a volume.
type Condition struct {
	// Full makes every write that needs a new block fail with ENOSPC.
	Full bool
	// Rate limits writes, in bytes a second. 0 is no limit.
	Rate int64
	// Hung keeps every write waiting. What had been written before is synced first.
	Hung bool
	// Failed makes every read and write fail with EIO, and loses what was not synced.
	Failed bool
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
	condition := v.condition
	if err := v.swap(image); err != nil {
		return err
	}
	root, err := os.Open(v.pool.mounts.Path(v.at))
	if err != nil {
		return err
	}
	err = errors.Join(os.Remove(filepath.Join(root.Name(), "lost+found")), root.Sync(), root.Close())
	return errors.Join(err, v.Set(condition))
}

// swap takes an image over, and mounts it in place of the one before, with nothing wrong.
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
	v.device, v.condition = device, Condition{}
	return nil
}

// shutDown stops the file system without letting it write any more. Writes that were waiting fail.
func (v *Volume) shutDown() error {
	if v.condition.Failed {
		return nil
	}
	root, err := os.Open(v.pool.mounts.Path(v.at))
	if err != nil {
		return err
	}
	err = errors.Join(throttle(v.device, 0), unix.IoctlSetPointerInt(int(root.Fd()), shutdownIoctl, noLogFlush), root.Close())
	if err != nil {
		err = fmt.Errorf("shutting down %s: %w", v.at, err)
	}
	return errors.Join(err, v.setFrozen(false))
}

// unplug shuts the file system down, and unmounts it.
func (v *Volume) unplug() error {
	if v.device == nil {
		return nil
	}
	err := v.shutDown()
	if err != nil {
		return err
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
func (v *Volume) CutPower() error { return v.remount(v.condition) }

func (v *Volume) remount(c Condition) error {
	if err := v.unplug(); err != nil {
		return err
	}
	if err := v.mount(); err != nil {
		return err
	}
	return v.Set(c)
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
	condition := v.condition
	if err := v.swap(image); err != nil {
		return err
	}
	return v.Set(condition)
}

// Condition is what was last set.
func (v *Volume) Condition() Condition { return v.condition }

// Set brings the volume into a condition. To recover from a failure it must be
// mounted again, so then no process may be using it.
func (v *Volume) Set(c Condition) (err error) {
	was := v.condition
	switch {
	case v.device == nil:
		return fmt.Errorf("%s is not mounted", v.at)
	case c == was:
		return nil
	case was.Failed && !c.Failed:
		return v.remount(c)
	case c.Failed:
		err = v.shutDown()
	default:
		if c.Hung { // a freeze waits for all that has been written, which a limit would drag out
			err = throttle(v.device, 0)
		}
		err = errors.Join(err, v.setFull(c.Full), v.setFrozen(c.Hung), throttle(v.device, c.Rate))
	}
	v.condition = c
	return err
}

// setFull reserves the whole disk for ext4 itself: a file of ballast would
// leave the node whatever it freed.
func (v *Volume) setFull(full bool) error {
	reserved := int64(4096) // ext4's default, in blocks
	if full {
		reserved = v.size/sector - 1
	}
	setting := filepath.Join("/sys/fs/ext4", filepath.Base(v.device.Name()), "reserved_clusters")
	return os.WriteFile(setting, strconv.AppendInt(nil, reserved, 10), 0)
}

func (v *Volume) setFrozen(frozen bool) (err error) {
	switch {
	case frozen && v.freeze == nil:
		v.freeze, err = newFreeze(v.pool.mounts, v.at)
	case !frozen && v.freeze != nil:
		err = v.freeze.thaw()
		v.freeze = nil
	}
	return err
}

// Close destroys the volume. No process may be using it.
func (v *Volume) Close() error {
	if v.image == nil {
		return nil
	}
	return errors.Join(v.unplug(), v.image.Close())
}
