package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// tryDisk opens a store's first disk, and lets it go.
func tryDisk(store cluster.Node) error { return tryDiskIn(&cluster.Config{Name: "c"}, store) }

func tryDiskIn(config *cluster.Config, store cluster.Node) error {
	store.Name = "a"
	n := &Node{Config: cluster.NewLive(config), Self: &store, Log: slog.New(slog.DiscardHandler)}
	d, err := disk.Open(store.DataDirs()[0], disk.Options{Claim: n.claimDisk})
	if err != nil {
		return err
	}
	return d.Close()
}

func TestADiskOfFormat1GetsNoOwnerFile(t *testing.T) {
	for _, without := range []string{"nothing", "log"} {
		dir := t.TempDir()
		old := os.DirFS("../storage/disk/testdata/format-1")
		if err := errors.Join(os.CopyFS(dir, old), os.RemoveAll(filepath.Join(dir, without))); err != nil {
			t.Fatal(err)
		}
		if err := tryDisk(cluster.Node{Dir: dir}); !errors.Is(err, disk.ErrFormat) || claimed(dir) {
			t.Errorf("without %s: got %v, and claimed it: %v", without, err, claimed(dir))
		}
	}
}

func TestADiskMustBeMounted(t *testing.T) {
	dir := t.TempDir()
	disks := []string{filepath.Join(dir, "0"), filepath.Join(dir, "1")}
	for _, store := range []cluster.Node{{Dir: disks[0]}, {Disks: disks}, {Disks: disks[:1]}, {Dir: dir, Disks: disks}} {
		err := tryDiskIn(cluster.Defaults(), store)
		if written, _ := os.ReadDir(disks[0]); !errors.Is(err, disk.ErrNotMounted) || len(written) > 0 {
			t.Errorf("%+v: got %v, and wrote %v", store, err, written)
		}
	}
	if err := tryDisk(cluster.Node{Disks: disks}); err != nil {
		t.Errorf("without the check: %v", err)
	}
	link := filepath.Join(dir, "link")
	if err := os.Symlink("/dev", link); err != nil {
		t.Fatal(err)
	}
	if err := checkMounted(assert.Must(os.OpenRoot(link))); err != nil {
		t.Errorf("a link to a mount point: %v", err)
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
