package e2e

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 406. The physicist's passes would need more than the stores have.
func TestOneTokensPassesLeaveRoomForOthers(t *testing.T) {
	const names = 8
	shape := leanShape()
	shape.Programs["large"] = cluster.Program{Command: []string{"head", "-c", "1000000", "/dev/urandom"}}
	u := newUser(t, shape)
	for _, n := range u.Config.Select("", cluster.Store) {
		must(0, u.Kill(n.Name))
		if err := unix.Mount("none", n.Dir, "tmpfs", 0, "size=200m,mode=755"); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = u.Kill(n.Name); _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		must(0, u.StartNode(n.Name))
		must(0, u.WaitReady(t.Context(), n.Name))
	}
	for run, frames := range []int{100, 5} {
		u.eventually(0, fmt.Sprint("run start ", run+1))
		for _, stream := range shape.Streams {
			command := fmt.Sprintf("send %d %s --frame-size 1000B", run+1, stream)
			if sent := u.pipe(noise(1000*frames), command); sent.code != 0 {
				t.Fatal(sent)
			}
		}
		u.expect(0, fmt.Sprint("run end ", run+1, " --frames ", frames))
		u.expect(0, fmt.Sprint("wait ", run+1))
	}
	physicist := must(auth.ReadToken(u.Config, auth.PhysicistToken))
	for n := range names {
		u.expect(0, fmt.Sprintf("reprocess 1 trial-%d --program large --token %s", n, physicist))
	}
	u.eventually(0, "owners token:physicist", "stalled")
	for _, n := range u.Config.Select("", cluster.Store) {
		var fs unix.Statfs_t
		if must(0, unix.Statfs(n.Dir, &fs)); fs.Bavail < fs.Blocks/3 {
			t.Fatalf("one token has left %d%% of %s", 100*fs.Bavail/fs.Blocks, n.Name)
		}
	}
	u.expect(0, "reprocess 2 production --program large")
	u.expect(0, "wait 2 --pass production")
}
