package e2e

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestATaskTooLargeForScratchStallsItsPassUntilThereIsRoom(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	shape := leanShape()
	shape.Programs["count"] = cluster.Program{Command: []string{"sh", "-c", `xargs cat <"$0" | wc -c`, "$" + cluster.InputListVariable}}
	u := newUser(t, shape)
	workers := u.Config.Select("", cluster.Worker)
	for _, n := range workers {
		must(0, u.Kill(n.Name))
		must(0, os.MkdirAll(n.Dir, 0o700))
		if err := unix.Mount("none", n.Dir, "tmpfs", 0, "size=512k"); err != nil {
			t.Skipf("mounting a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		must(0, u.StartNode(n.Name))
	}
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 10)
	u.eventually(0, "run end 1 --frames 10")

	u.expect(0, "reprocess 1 whole --program count --group all=s000 --span 0")
	u.eventually(0, "pass show 1 whole", "stalled", "do not fit in the worker's scratch directory")
	u.requireResults("1 --pass whole", "")

	for _, n := range workers {
		must(0, unix.Mount("none", n.Dir, "tmpfs", unix.MS_REMOUNT, "size=4m"))
	}
	u.eventually(0, "get 1 all 0 --pass whole", "1000000")
	u.requireResults("1 --pass whole", "all/0:ok-0")
}
