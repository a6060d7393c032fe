package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
)

// These tests follow the procedures for the ledger in docs/operations.md. A shift
// fails if any result that it has seen is ever listed with another attempt.

func (s *shift) members() []*cluster.Node { return s.Config.Select("", cluster.Ledger) }

// noteResults remembers what has been shown of a run that is still being taken.
func (s *shift) noteResults(run uint64) {
	s.progress(local.Corbel, run)
	for r, err := range s.client.Results(s.t.Context(), run, client.Prompt, "") {
		s.results[client.Name{Run: run, Pass: client.Prompt, Stream: r.Stream, Frame: r.Frame}] = must(r, err).Attempt
	}
}

func TestGrowingAndRestoringTheLedger(t *testing.T) {
	shape := leanShape()
	shape.Ledgers = 3
	var added []*cluster.Node
	shape.Tune = func(c *cluster.Config) {
		for _, location := range []string{cluster.Readout, local.Ridgeway, local.Corbel} {
			added = append(added, c.Select(location, cluster.Ledger)[1:]...)
		}
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return slices.Contains(added, n) })
	}
	s := newShift(t, shape)
	s.expect(0, "ledger export three", "1 passes with 10 results")
	s.expect(exitRefused, "ledger import three", "it is not empty")
	must(0, os.WriteFile(filepath.Join(s.dir, "notes"), []byte("something else"), 0o600))
	s.expect(exitUsage, "ledger export notes", "left as it is")
	s.expect(exitUsage, "ledger import notes", "not an export")
	s.expect(exitUsage, "ledger import")

	s.during("growing from three members to nine", func(run uint64) {
		s.expect(0, "ledger export three")
		s.noteResults(run)
		s.destroy(s.members()...)
		s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added...) })
		s.start(s.members()...)
		s.expect(0, "ledger import three", "Restored 2 passes", "0 from outputs alone")
		s.expect(exitRefused, "ledger import three", "restored already")
		s.progress(local.Corbel, run)
		s.restart(cluster.Keeper)
		s.eventually(0, "status", "9 of 9 ledger members serve")
	})
	s.expect(exitUsage, "ledger export three", "another ledger")

	s.during("losing a member", func(run uint64) {
		dead := added[0]
		s.kill(dead)
		s.eventually(0, "status", "8 of 9 ledger members serve", dead.Name+" does not answer", "WARNING: A ledger member is out of service")
		s.start(dead)
	})

	// With every keeper restarted, the export is all that has the attempts.
	s.expect(0, "ledger export nine")
	keepers := s.Config.Select("", cluster.Keeper)
	s.destroy(s.members()...)
	s.kill(keepers...)
	s.start(s.members()...)
	must(0, s.StartNode(keepers[0].Name))
	s.eventually(0, "status", "it is empty", "butterfly ledger import")
	s.expect(exitRefused, "ledger import nine", keepers[1].Name+" may know of results")
	must(0, s.StartNode(keepers[1].Name))
	s.expect(exitRefused, "ledger import three", "another ledger")
	s.eventually(0, "ledger import nine", "0 from outputs alone")
	s.during("after an import", func(uint64) {})
	s.verify(1, 2, 3, 4)
}

// Only the stores are left. The program's output is different each time, so a second result would show.
func TestRecoveringWithoutAnExport(t *testing.T) {
	shape := leanShape()
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"head", "-c", "100", "/dev/urandom"}}}
	u := newUser(t, shape)
	checksums := func(line string) (sums []string) {
		for _, r := range decode[client.Result](t, u.eventually(0, line+" --json")) {
			sums = append(sums, r.Checksum)
		}
		return slices.Sorted(slices.Values(sums))
	}
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 5)
	u.send(1, "s001", 0, 5)
	u.expect(0, "run end 1 --frames 5")
	u.expect(0, "reprocess 1 again")
	u.expect(0, "wait 1")
	u.expect(0, "wait 1 --pass again")
	prompt, again := checksums("results 1"), checksums("results 1 --pass again")

	for _, role := range []cluster.Role{cluster.Ledger, cluster.Keeper} {
		u.each("", role, u.Kill)
		u.each("", role, func(name string) error { return os.RemoveAll(u.Config.Node(name).Dir) })
	}
	u.each("", cluster.Ledger, u.StartNode)
	u.each("", cluster.Keeper, u.StartNode)
	u.eventually(0, "status", "it is empty, and the stores hold results")
	u.expect(0, "run start 2")
	u.send(2, "s000", 0, 1) // frames are saved meanwhile
	u.send(2, "s001", 0, 1)
	u.expect(0, "run end 2 --frames 1")

	u.eventually(0, "ledger recover", "Restored 2 passes", "20 from outputs alone", "1/again")
	u.eventually(0, "wait 2")
	if !slices.Equal(checksums("results 1"), prompt) || !slices.Equal(checksums("results 1 --pass again"), again) {
		t.Error("run 1 has other results than before")
	}
	u.eventually(0, "verify 1", "10 frames and 20 outputs")
}
