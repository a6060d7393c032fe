package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// version is that of a member's data.
const version = 2

// dataName is where etcd keeps a member's data. The version is in the name, where
// damage to the files cannot reach it and no crash can part it from them.
var (
	dataName    = fmt.Sprint("etcd-v", version)
	anyDataName = regexp.MustCompile(`^etcd(-v[0-9]+)?$`) // version 1 had no number
)

func dataDir(self *cluster.Node) string { return filepath.Join(self.Dir, dataName) }

// checkVersion refuses a directory that holds another version's data. Starting
// blank beside it would look like a lost disk, and hide the mistake.
func checkVersion(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); name != dataName && anyDataName.MatchString(name) {
			return fmt.Errorf("%s is a ledger in another format, and this build reads only version %d: run the build that wrote it",
				filepath.Join(dir, name), version)
		}
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// awaitRoom returns once the disk takes what etcd writes when it starts.
func awaitRoom(ctx context.Context, n *node.Node) error {
	_ = os.Remove(filepath.Join(datadir.ToSnapDir(dataDir(n.Self)), shrunkName)) // a shrink that was killed may have filled the disk
	for warned := false; ; warned = true {
		err := probeRoom(n.Self.Dir)
		if !isFull(err) {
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

// probeDisk makes one small write durable.
func probeDisk(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, "probe"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("This file is rewritten to learn whether the disk works.\n")
	return errors.Join(err, file.Sync(), file.Close())
}

var errReplaced = errors.New("the member's data is of another founding of the ledger than most members', as from before a restore")

// whySetAside is the word for data that cannot be used after the given failure, or empty if it can.
func whySetAside(failure error) string {
	switch {
	case errors.Is(failure, errDamaged):
		return "damaged"
	case errors.Is(failure, errReplaced):
		return "replaced"
	}
	return ""
}

// setAside moves such data away, so that the member starts empty and the guard has it catch up. The data
// gets a name that was never used, and only an operator deletes it: it may be all that is left of the ledger.
func setAside(dir, why string) (aside string, err error) {
	aside = dir + "." + why
	for n := 2; ; n++ {
		_, err := os.Lstat(aside)
		if errors.Is(err, fs.ErrNotExist) {
			return aside, os.Rename(dir, aside)
		}
		if err != nil {
			return "", err
		}
		aside = fmt.Sprint(dir, ".", why, "-", n)
	}
}
