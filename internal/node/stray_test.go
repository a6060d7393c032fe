package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// use starts a node of a cluster on a directory, and leaves data there. An earlier build wrote no label.
func use(role cluster.Role, dir, clusterName, label string) error {
	n := &Node{
		Config: cluster.NewLive(&cluster.Config{Name: clusterName}), Log: slog.New(slog.DiscardHandler),
		Self: &cluster.Node{Name: "a", Role: role, Location: "ridgeway", Dir: dir},
	}
	if role == cluster.Ledger {
		lock, err := n.claimDir(assert.Must(os.OpenRoot(dir)))
		if err != nil {
			return err
		}
		return errors.Join(os.MkdirAll(filepath.Join(dir, "etcd-v2/member"), 0o750), lock.Close())
	}
	d, err := disk.Open(dir, disk.Options{Claim: n.claimDisk, Cluster: label})
	if err != nil {
		return err
	}
	return d.Close()
}

// Bug 2202.
func TestDataWithoutItsOwnerFileServesOnlyItsOwnCluster(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Buffer, cluster.Store, cluster.Ledger} {
		dir := t.TempDir()
		if err := errors.Join(use(role, dir, "old", "old"), os.Remove(filepath.Join(dir, ownerFile))); err != nil {
			t.Fatal(err)
		}
		if err := use(role, dir, "new", "new"); err == nil || claimed(dir) {
			t.Errorf("a %s of another cluster took the data", role)
		}
		if err := use(role, dir, "old", "old"); err != nil {
			t.Errorf("a %s of its own cluster: %v", role, err)
		}
	}
}

func TestDataThatNamesNoClusterWaitsForAnOperator(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(use(cluster.Store, dir, "c", ""), os.Remove(filepath.Join(dir, ownerFile))); err != nil {
		t.Fatal(err)
	}
	if err := use(cluster.Store, dir, "c", "c"); !errors.Is(err, disk.ErrOutOfService) || claimed(dir) {
		t.Errorf("got %v", err)
	}
	named := os.WriteFile(filepath.Join(dir, nameFile), []byte("c\n"), 0o600)
	if err := errors.Join(named, use(cluster.Store, dir, "c", "c")); err != nil {
		t.Error(err)
	}
}
