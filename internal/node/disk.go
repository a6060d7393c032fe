package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/disk"
)

// claimDisk is claimDir for a directory of frames. It writes nothing before it knows that the directory is fit for them.
func (n *Node) claimDisk(path string) (io.Closer, error) {
	if len(n.Self.Disks) > 0 && n.Self.Dir != "" && path != n.Self.Dir && claimed(n.Self.Dir) {
		return nil, fmt.Errorf("%s holds data of its own, which a store with `disks` would ignore; leave `dir` out, and list it among the disks", n.Self.Dir)
	}
	if err := errors.Join(disk.CheckFormat(path), n.checkMounted(path)); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return n.claimDir(path)
}

func claimed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, ownerFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkMounted refuses to begin a disk on the root filesystem, or on another disk's. That is what a
// disk that failed to mount looks like. Disks inside a store's dir are exempt, for rehearsals on one machine.
func (n *Node) checkMounted(path string) error {
	if n.Self.Dir != "" || claimed(path) {
		return nil
	}
	for _, other := range append([]string{"/"}, n.Self.Disks...) {
		if other != path && device(other) == device(path) {
			return fmt.Errorf("%w: it is on the same filesystem as %s", disk.ErrNotMounted, other)
		}
	}
	return nil
}

// device identifies the filesystem that a path is on, or would be made on.
func device(path string) uint64 {
	var stat syscall.Stat_t
	for syscall.Stat(path, &stat) == syscall.ENOENT && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return uint64(stat.Dev) //nolint:unconvert // its type differs between systems
}
