package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// Ridgeway's stores take no frame, no output and no backup of the ledger. With three stores a site, a result is shown
// only once two have its backup.
func TestASiteProcessesAndArchivesWhileTheOtherIsFull(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a filesystem needs root")
	}
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 3, 3
	s, archive := newOperator(t, shape), archivetest.Start(t, false)
	full := s.Config.Select(local.Ridgeway, cluster.Store)
	for _, n := range full {
		s.kill(n)
		must(0, unix.Mount("none", n.Dir, "tmpfs", 0, "size=32m,mode=755"))
		t.Cleanup(func() { _ = s.Kill(n.Name); _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		s.start(n)
	}
	s.apply(func(c *cluster.Config) {
		c.Retention.Archives = map[string]*cluster.Archive{local.Corbel: &archive.Archive}
	})
	for _, n := range full {
		if os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, 32<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
	}
	s.takeWhole(1)
	s.expect(0, "wait 1 --site corbel --timeout 100s")
	s.eventually(0, "run list --site corbel", "archived at corbel")
	until(t, func() error {
		return check(
			len(archive.Glob("1/passes/prompt/*/*.tar")) == len(s.Config.Streams()),
			"the outputs are not archived",
		)
	})
}
