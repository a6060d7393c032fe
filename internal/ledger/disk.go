package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// errDamaged marks a failure that starting again from the same data would repeat.
var errDamaged = errors.New("the member's data is damaged")

// awaitRoom returns once the disk takes what etcd writes when it starts.
func awaitRoom(ctx context.Context, n *node.Node) error {
	for warned := false; ; warned = true {
		err := probeRoom(n.Self.Dir)
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if !warned {
			n.Log.Error("the disk is full; this member is out of the ledger until there is room")
		}
		if !clock.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

func probeRoom(dir string) error {
	path := filepath.Join(dir, "room")
	defer os.Remove(path)
	filler := make([]byte, 3*walSegment)
	rand.Read(filler) // zeros take no room on a file system that compresses
	return os.WriteFile(path, filler, 0o600)
}

// openEtcd reads the member's data into a guarded server that has not started.
func openEtcd(n *node.Node, log *zap.Logger) (server *etcdserver.EtcdServer, raft *guardedNode, err error) {
	// etcd and raft meet most damage with a panic.
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("reading the data: %v", p)
		}
	}()
	if err := unsealAll(datadir.ToSnapDir(dataDir(n.Self))); err != nil {
		return nil, nil, err
	}
	if server, err = etcdserver.NewServer(etcdConfig(n, log)); err != nil {
		return nil, nil, err
	}
	raft, err = graft(n, server)
	return server, raft, err
}

// unsealAll sees to the database, and to any that a leader has sent to take its place.
func unsealAll(dir string) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if name := file.Name(); name == "db" || strings.HasSuffix(name, ".snap.db") {
			if err := unseal(filepath.Join(dir, name)); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return err
}

// blameData marks an error in opening etcd as damage, unless it is the machine's
// own trouble, such as no room or no permission, which an empty disk would not cure.
func blameData(n *node.Node, err error) error {
	errno, ok := errors.AsType[syscall.Errno](err)
	if ok && errno != syscall.EIO && errno != syscall.ENOENT {
		return err
	}
	if probeRoom(n.Self.Dir) != nil { // etcd keeps only the text of some errors
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// setAside turns damage into amnesia, which the guard cures. The latest damaged data is kept.
func setAside(dir string) error {
	aside := dir + ".damaged"
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	return os.Rename(dir, aside)
}
