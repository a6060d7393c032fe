package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/internal/statefile"
	"github.com/halcyon-daq/butterfly/internal/version"
)

// ownerFile says whose a data directory is, and in which format.
const ownerFile = "owner"

// dirFormat is the version of a data directory's layout. The files in it have their own versions too.
const dirFormat = 2

// lockWait lets a node that was just killed finish dying before its successor gives up.
const lockWait = 2 * time.Second

// claimDir locks a data directory until the returned file is closed, and
// refuses one that another node has written to.
func (n *Node) claimDir(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = lock(dir); err == nil {
		err = n.checkOwner(dir)
	}
	if err != nil {
		dir.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return dir, nil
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

func (n *Node) checkOwner(dir *os.File) error {
	path := filepath.Join(dir.Name(), ownerFile)
	self := owner{format: dirFormat, cluster: n.Config.Name, node: n.Self.Name, location: n.Self.Location}
	text, err := os.ReadFile(path)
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
		return nil
	}
	// The file guards against an operator's slip. Damage to it, or a disk too
	// full to take it, is no reason to keep the frames beside it out of service.
	if !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("the owner file is damaged; taking the directory as this node's", "path", path)
	}
	err = renameio.WriteFile(path, []byte(self.String()), 0o644, renameio.WithTempDir(dir.Name()))
	if err == nil {
		err = errors.Join(dir.Sync(), statefile.SyncDir(filepath.Dir(dir.Name())))
	}
	if errors.Is(err, syscall.ENOSPC) {
		n.Log.Warn("no room for the owner file", "path", path)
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
