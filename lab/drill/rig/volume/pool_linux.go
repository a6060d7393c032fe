package volume

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
)

// A Pool is where volumes keep their images.
type Pool struct {
	mounts *namespace.Mounts
	dir    string // as any thread reaches it
}

// NewPool keeps images on the file system that dir is on. Its volumes are
// mounted in mounts.
func NewPool(mounts *namespace.Mounts, dir string) *Pool {
	return &Pool{mounts: mounts, dir: dir}
}

// NewSnapshotPool is a pool whose volumes can take snapshots. Most file systems
// cannot clone a file, so it mounts one that can, XFS, over the empty directory
// dir. That lasts as long as the mount namespace.
func NewSnapshotPool(mounts *namespace.Mounts, dir string, size int64) (*Pool, error) {
	image, err := newImage(dir, size)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	if err := format(image, "mkfs.xfs", "-q", "-K", "-m", "reflink=1", "-s", "size=4096", "-l", "size=64m"); err != nil {
		return nil, err
	}
	device, err := attach(image)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	err = errors.Join(
		throttle(device, 0),
		mounts.Do(func() error { return unix.Mount(device.Name(), dir, "xfs", unix.MS_NOATIME, "discard") }),
	)
	if err != nil {
		return nil, fmt.Errorf("mounting XFS for snapshots: %w", err)
	}
	return &Pool{mounts: mounts, dir: mounts.Path(dir)}, nil
}

// clone copies an image in one instant, as far as its writers can tell. The
// two share their blocks until either changes.
func (p *Pool) clone(image *os.File) (*os.File, error) {
	clone, err := newImage(p.dir, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlFileClone(int(clone.Fd()), int(image.Fd())); err != nil {
		return nil, errors.Join(fmt.Errorf("cloning a disk's image: %w", err), clone.Close())
	}
	return clone, nil
}
