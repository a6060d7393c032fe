package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 969. No store has room for a backup of the ledger, and only a deletion can make some.
func TestARunIsDeletedWhileEveryStoreIsFull(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	u := newUser(t, leanShape())
	stores := u.Config.Select("", cluster.Store)
	for _, n := range stores {
		must(0, u.Kill(n.Name))
		must(0, unix.Mount("none", n.Dir, "tmpfs", 0, "size=64m,mode=755"))
		t.Cleanup(func() { _ = u.Kill(n.Name); _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		must(0, u.StartNode(n.Name))
		must(0, u.WaitReady(t.Context(), n.Name))
	}
	u.takeShortRuns(1)
	u.eventually(0, "verify 1")
	for _, n := range stores {
		if os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, 64<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
	}
	u.eventually(0, "status", "The stores are full")
	u.expect(0, "run delete 1 --patience 0s", "undelete")
	u.expect(0, "run delete 1 --now --patience 0s", "for good")
}
