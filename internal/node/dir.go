package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/base/version"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// ownerFile says whose a data directory is, and in which format.
const ownerFile = "owner"

// nameFile has the cluster's name, for data that does not say it. It counts only if the owner file is lost.
const nameFile = "cluster-name"

// dirFormat is the version of a data directory's layout. The files in it have their own versions too.
const dirFormat = 2

// lockWait lets a node that was just killed finish dying before its successor gives up.
const lockWait = 2 * time.Second

// claimDir locks a data directory until the returned file is closed, and
// refuses one that another node has written to.
func (n *Node) claimDir(root *os.Root) (io.Closer, error) {
	dir, err := root.Open(".")
	if err != nil {
		return nil, err
	}
	if err = lock(dir); err == nil {
		err = n.checkOwner(root)
	}
	if err == nil && n.Self.Role == cluster.Ledger && nameIn(root) != n.Config.Name {
		err = n.writeIfRoom(root, nameFile, n.Config.Name+"\n")
	}
	if err != nil {
		dir.Close()
		return nil, fmt.Errorf("data directory %s: %w", root.Name(), err)
	}
	return dir, nil
}

// claimDisk is claimDir for a directory of frames. It writes nothing before it knows that the directory is fit for them.
func (n *Node) claimDisk(root *os.Root) (io.Closer, error) {
	if len(n.Self.Disks) > 0 && n.Self.Dir != "" && root.Name() != n.Self.Dir && claimed(n.Self.Dir) {
		return nil, fmt.Errorf("%s holds data of its own, which a store with `disks` would ignore; leave `dir` out, and list it among the disks", n.Self.Dir)
	}
	if n.Config.Now().MountCheck {
		if err := checkMounted(root); err != nil {
			return nil, err
		}
	}
	return n.claimDir(root)
}

func claimed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, ownerFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkMounted refuses a directory that is on its parent's filesystem. That is what a disk that failed to mount looks like.
func checkMounted(root *os.Root) error {
	dir, dirErr := root.Stat(".")
	parent, err := os.Stat(root.Name() + "/..") // not Join, which would drop a symbolic link
	if err = errors.Join(dirErr, err); err == nil && dir.Sys().(*syscall.Stat_t).Dev == parent.Sys().(*syscall.Stat_t).Dev {
		return fmt.Errorf("%w; mount the disk and restart the node, or set `mount_check: false`", disk.ErrNotMounted)
	}
	return err
}

// checkOffRoot is checkMounted for a ledger member, whose directory may lie inside a mount point and need not exist yet.
// On the root filesystem it would begin empty, and its votes and commits would be hidden when the disk is mounted.
func checkOffRoot(path string) error {
	root, err := os.Stat("/")
	if err != nil {
		return err
	}
	dir, err := os.Stat(path)
	if above := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && above != path {
		return checkOffRoot(above)
	}
	if err == nil && dir.Sys().(*syscall.Stat_t).Dev == root.Sys().(*syscall.Stat_t).Dev {
		return fmt.Errorf("%s is on the root filesystem: %w; mount the disk and restart the node, or set `mount_check: false`", path, disk.ErrNotMounted)
	}
	return err
}

// lock takes the directory itself, since a lock file could be deleted under its holder.
func lock(dir *os.File) error {
	for start := time.Now(); time.Since(start) < lockWait; time.Sleep(lockWait / 100) {
		if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
	}
	return errors.New("it is in use by another process")
}

func (n *Node) checkOwner(dir *os.Root) error {
	path := filepath.Join(dir.Name(), ownerFile)
	self := owner{format: dirFormat, cluster: n.Config.Name, node: n.Self.Name, location: n.Self.Location}
	text, err := dir.ReadFile(ownerFile)
	if found, ok := parseOwner(string(text)); ok {
		if found.format != dirFormat {
			return fmt.Errorf("it is in format %d, and build %s reads only format %d; nothing in it was changed. Use the build that wrote it, or give this node another directory",
				found.format, version.Build(), dirFormat)
		}
		if found.cluster != self.cluster || found.node != self.node {
			return fmt.Errorf("it belongs to node %s of cluster %s, not to %s of %s", found.node, found.cluster, self.node, self.cluster)
		}
		// A store that is listed at the wrong site would make two copies at one site pass for a saved frame.
		if found.location != self.location {
			return fmt.Errorf("it was written at %s, and the cluster file puts %s at %s; if the machine really has moved, delete %s",
				found.location, self.node, self.location, path)
		}
		return n.checkData(dir, true)
	}
	// Damage to the file, or a disk too full to take it, is no reason to keep this cluster's frames out of service.
	named := nameIn(dir) == self.cluster || strings.Contains(string(text), "\ncluster "+self.cluster+"\n")
	if err := n.checkData(dir, named); err != nil {
		return err
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("the owner file is damaged; taking the directory as this node's", "path", path)
	}
	return n.writeIfRoom(dir, ownerFile, self.String())
}

// checkData refuses data of another cluster. Data that names none needs a file beside it that has named this one.
func (n *Node) checkData(dir *os.Root, named bool) (err error) {
	var of string
	var used bool
	switch n.Self.Role {
	case cluster.Buffer, cluster.Store:
		of, used, err = disk.ClusterOf(dir)
	case cluster.Ledger:
		found, _ := fs.Glob(dir.FS(), "etcd*/member") // the pattern is well formed
		used = len(found) > 0
	default:
	}
	switch {
	case err != nil:
		return err
	case of != "" && of != n.Config.Name:
		return fmt.Errorf("its data belongs to cluster %s, not to %s; nothing in it was changed", of, n.Config.Name)
	case of == "" && used && !named:
		return fmt.Errorf("%w: it has data, but no `owner` file to say whose; nothing in it was changed. "+
			"If it missed a wipe, empty it. If the data is this cluster's, write the line %q to %s",
			disk.ErrOutOfService, n.Config.Name, filepath.Join(dir.Name(), nameFile))
	}
	return nil
}

func nameIn(dir *os.Root) string {
	text, _ := dir.ReadFile(nameFile) // one that cannot be read names nobody
	return strings.TrimSpace(string(text))
}

func (n *Node) writeIfRoom(dir *os.Root, name, text string) error {
	err := statefile.Write(dir, name, text)
	if errors.Is(err, syscall.ENOSPC) {
		n.Log.Warn("no room for the owner file", "path", filepath.Join(dir.Name(), name))
		return nil
	}
	return err
}

type owner struct {
	format                  int
	cluster, node, location string
}

const ownerLines = "format %d\ncluster %s\nnode %s\nlocation %s\n"

// String is the owner file's content.
func (o owner) String() string {
	return statefile.WithChecksum(fmt.Sprintf(ownerLines, o.format, o.cluster, o.node, o.location))
}

// parseOwner reads an owner file, unless it is damaged. Of another format it reads only the number.
func parseOwner(text string) (o owner, intact bool) {
	end := strings.LastIndex(text, "crc32 ")
	if end < 0 || statefile.WithChecksum(text[:end]) != text {
		return owner{}, false
	}
	o.format = 1 // the first format had no such line
	_, err := fmt.Sscanf(text, ownerLines, &o.format, &o.cluster, &o.node, &o.location)
	return o, err == nil || o.format != dirFormat
}

// Used says whether the node has ever claimed one of its data directories.
func (n *Node) Used() bool { return slices.ContainsFunc(n.Self.DataDirs(), claimed) }
