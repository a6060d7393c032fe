package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 3746. It follows the runbook's BufferDiskOutOfService.
func TestAReplacedDisksFramesAreSalvaged(t *testing.T) {
	s := newOperator(t, leanShape())
	buffer, stores := s.Config.Node("readout-buffer-0"), s.Config.Select("", cluster.Store)
	old, out := filepath.Join(t.TempDir(), "old"), t.TempDir()
	s.expect(0, "run start 1 --streams s000")
	s.send(1, "s000", 0, 1)
	s.atBothSites(0, "gaps 1")
	s.kill(stores...)
	s.send(1, "s000", 1, 3)
	s.kill(buffer)
	must(0, os.Rename(buffer.Dir, old))
	s.start(append(slices.Clone(stores), buffer)...)
	s.send(1, "s000", 4, 1)
	s.eventually(0, "run end 1 --frames 5")
	s.eventually(exitUnfinished, "gaps 1", "butterfly salvage")
	s.eventually(0, "status --json", "has lost 3 frames", "butterfly salvage")

	s.expect(0, "salvage "+old+" "+out)
	for _, file := range must(filepath.Glob(out + "/1/s000/*")) {
		s.expect(0, "send 1 s000 --first "+file[len(file)-1:]+" "+file)
	}
	s.eventually(0, "gaps 1", "all 5 frames are saved")
}

// Bug 3745.
func TestASurvivorThatIsKeptOutKeepsItsMap(t *testing.T) {
	s := newOperator(t, shiftShape())
	s.take(1, 1)
	s.atBothSites(0, "gaps 1")
	survivor := s.Config.Node("ridgeway-store-0")
	path := filepath.Join(survivor.Dir, "cluster-map")
	until(t, func() error { _, err := os.Stat(path); return err })
	s.kill(survivor)
	before := must(os.ReadFile(path))
	rest := slices.DeleteFunc(slices.Clone(s.Config.Nodes), func(n *cluster.Node) bool { return n == survivor })
	s.destroy(rest...)
	s.start(rest...)
	s.take(9, 1)
	s.eventually(0, "get 9 s000 0 --local --site corbel")
	must(0, s.StartNode(survivor.Name))
	s.eventually(0, "status", survivor.Name+" is out of service")
	s.apply(func(c *cluster.Config) { c.Deadline = 11 * time.Minute }) // which has every node save the map
	if !bytes.Equal(before, must(os.ReadFile(path))) {
		t.Error("the new cluster's map has replaced the survivor's")
	}
}
