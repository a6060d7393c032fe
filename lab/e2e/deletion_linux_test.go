package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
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

	// Bug 3984: the stores have room for outputs, and none for backups.
	u.each("", cluster.Worker, u.Kill)
	u.eventually(0, "run start 2 --streams s000")
	u.send(2, "s000", 0, 1)
	u.eventually(0, "run end 2 --frames 1")
	for _, n := range stores {
		var fs unix.Statfs_t
		must(0, unix.Statfs(n.Dir, &fs))
		const forTheIndex = 12 << 20
		const left = forTheIndex + protocol.BackupRoom/2
		must(0, os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, int64(fs.Bavail)*fs.Bsize-left), 0o600))
	}
	until(t, func() error {
		u.pipe(nil, fmt.Sprint("run tag 2 t", time.Now().UnixMilli(), " --patience 0s")) // a change needs a backup
		return check(u.pipe(nil, "status").says("last backup failed"), "the backups go on")
	})
	u.each("", cluster.Worker, u.StartNode)
	u.eventually(exitUnfinished, "pass show 2 prompt --patience 0s", "only what it has backed up")

	for _, n := range stores {
		if os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, 64<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
	}
	u.eventually(0, "status", "The stores are full")
	u.expect(0, "run delete 1 --patience 0s", "undelete")
	u.expect(0, "run delete 1 --now --patience 0s", "for good")
}
