package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
)

// tryDisk claims a store's first disk, and lets it go.
func tryDisk(store cluster.Node) error {
	store.Name = "a"
	n := &Node{Config: &cluster.Config{Name: "c"}, Self: &store, Log: slog.New(slog.DiscardHandler)}
	lock, err := n.claimDisk(store.DataDirs()[0])
	if err != nil {
		return err
	}
	return lock.Close()
}

func TestADiskOfFormat1GetsNoOwnerFile(t *testing.T) {
	for _, without := range []string{"nothing", "log"} {
		dir := t.TempDir()
		if err := errors.Join(os.CopyFS(dir, os.DirFS("../disk/testdata/format-1")), os.RemoveAll(filepath.Join(dir, without))); err != nil {
			t.Fatal(err)
		}
		if err := tryDisk(cluster.Node{Dir: dir}); !errors.Is(err, disk.ErrFormat) || claimed(dir) {
			t.Errorf("without %s: got %v, and claimed it: %v", without, err, claimed(dir))
		}
	}
}

func TestANewDiskNeedsAFilesystemOfItsOwn(t *testing.T) {
	dir := t.TempDir()
	disks := []string{filepath.Join(dir, "0", "frames"), filepath.Join(dir, "1", "frames")}
	if err := tryDisk(cluster.Node{Disks: disks}); !errors.Is(err, disk.ErrNotMounted) || claimed(disks[0]) {
		t.Errorf("two disks on one filesystem: %v", err)
	}
	if err := tryDisk(cluster.Node{Dir: dir, Disks: disks}); err != nil {
		t.Errorf("inside the store's dir: %v", err)
	}
	if err := tryDisk(cluster.Node{Disks: disks}); err != nil {
		t.Errorf("once it is in use: %v", err)
	}
}

func TestDisksMayNotHideTheDataInDir(t *testing.T) {
	dir := t.TempDir()
	if err := tryDisk(cluster.Node{Dir: dir}); err != nil {
		t.Fatal(err)
	}
	if err := tryDisk(cluster.Node{Dir: dir, Disks: []string{filepath.Join(dir, "0")}}); err == nil || !strings.Contains(err.Error(), "data of its own") {
		t.Errorf("got %v", err)
	}
}
