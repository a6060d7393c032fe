package e2e

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Corbel's store is the smaller, so that it is repair that would fill it.
func TestALaterPassLeavesRoomForDataTakingAndCanBeDiscarded(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	shape := leanShape()
	shape.Sites[0].Stores = 2
	shape.Programs["large"] = cluster.Program{Command: []string{"head", "-c", "5000000", "/dev/urandom"}}
	u := newUser(t, shape)
	for site, size := range map[string]string{local.Ridgeway: "size=300m", local.Corbel: "size=200m"} {
		for _, n := range u.Config.Select(site, cluster.Store) {
			must(0, u.Kill(n.Name))
			if err := unix.Mount("none", n.Dir, "tmpfs", 0, size+",mode=755"); err != nil {
				t.Skipf("cannot mount a tmpfs: %v", err)
			}
			t.Cleanup(func() { _ = u.Kill(n.Name); _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
			must(0, u.StartNode(n.Name))
			must(0, u.WaitReady(t.Context(), n.Name))
		}
	}
	free := func(n *cluster.Node) float64 {
		var fs unix.Statfs_t
		must(0, unix.Statfs(n.Dir, &fs))
		return float64(fs.Bavail) / float64(fs.Blocks)
	}
	take := func(run, frames int) {
		u.eventually(0, fmt.Sprint("run start ", run))
		for _, stream := range shape.Streams {
			if sent := u.pipe(noise(1000*frames), fmt.Sprintf("send %d %s --frame-size 1000B", run, stream)); sent.code != 0 {
				t.Fatal(sent)
			}
		}
		u.expect(0, fmt.Sprint("run end ", run, " --frames ", frames))
		u.expect(0, fmt.Sprint("wait ", run))
		u.eventually(0, fmt.Sprint("get ", run, " s000 0 --local --site corbel"))
		u.eventually(0, fmt.Sprint("get ", run, " s000 0 --pass prompt --local --site corbel"))
	}
	take(1, 80)
	u.expect(0, "reprocess 1 mine --program large")
	u.eventually(0, "pass show 1 mine", "stalled", "no room for outputs")
	stores := u.Config.Select("", cluster.Store)
	for _, n := range stores {
		if free(n) < 0.15 {
			t.Errorf("the pass has left %.1f%% of %s", 100*free(n), n.Name)
		}
	}
	take(2, 2)

	u.expect(5, "pass discard 1 mine --token "+must(auth.ReadToken(u.Config, auth.PhysicistToken)), "does not allow")
	u.expect(6, "pass discard 1 prompt", "only with their run")
	u.expect(0, "pass discard 1 mine", "cancelled", "discarded")
	until(t, func() error {
		for _, n := range stores {
			if free(n) < 0.8 {
				return fmt.Errorf("%s has %.1f%% free", n.Name, 100*free(n))
			}
		}
		return nil
	})
	u.eventually(4, "get 1 s000 0 --pass mine", "discarded")
	u.expect(0, "get 1 s000 0 --pass prompt")
	u.expect(0, "get 1 s000 0")
}
