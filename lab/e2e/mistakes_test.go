package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The detector is given the number of a run that was deleted. Its frames cannot be taken again.
func TestFramesSentUnderADeletedNumberAreKept(t *testing.T) {
	s := newOperator(t, leanShape())
	marker := s.take(1, 20)[5000:5032] // enough for a store to give the room back at once
	s.expect(0, "run end 1 --frames 20")
	s.atBothSites(0, "wait 1")
	s.eventually(0, "run delete 1")
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.awaitDeletionAt(buffer)
	kept := func(stream string, first int, data []byte) {
		t.Helper()
		s.atBothSites(0, "status", "ALARM: A deleted run has new frames", "Run 1 was deleted")
		for _, site := range s.Config.Sites {
			if got := s.eventually(0, fmt.Sprintf("get 1 %s %d-%d --local --site %s", stream, first, first+1, site)); got != string(data) {
				t.Errorf("%s does not serve the late frames of %s", site, stream)
			}
		}
	}

	// Frame 19 has a name that the deleted run had too, and frame 20 has not.
	inGrace := s.send(1, "s000", 19, 2)
	kept("s000", 19, inGrace)
	s.expect(0, "run delete 1 --now")
	until(t, func() error { return s.onDisk(marker) })
	s.restart(cluster.Buffer, cluster.Store, cluster.Keeper)
	purged := s.send(1, "s001", 0, 2)
	kept("s000", 19, inGrace)
	kept("s001", 0, purged)
	s.atBothSites(exitNotFound, "get 1 s000 0", "was deleted")
	s.atBothSites(0, "run list", "1 deleted, with 4 late frames")

	s.eventually(0, "run delete 1 --force", "butterfly run undelete 1")
	s.expect(0, "run delete 1 --now", "for good")
	s.atBothSites(exitNotFound, "get 1 s001 0", "was deleted")
	s.atBothSites(0, "status", "The readout has room")
}

// A frame with no hits has the same bytes in every run, and so has a file that is sent again. A disk keeps
// such bytes once, and must not leave them to the deletion that named their first coming.
func TestTheSameBytesSentAgainUnderADeletedNumberAreKept(t *testing.T) {
	s := newOperator(t, leanShape())
	send := func(n uint32) {
		t.Helper()
		s.outsider().offer(frame.Key{Run: 1, Stream: "s000", N: n}, "", []byte("no hits"), http.StatusCreated)
	}
	// The buffer has let go of frame 0, and keeps frame 1 for Corbel.
	send(0)
	s.atBothSites(0, "get 1 s000 0 --local")
	away := s.Config.Select(local.Corbel, cluster.Store)
	s.kill(away...)
	send(1)
	send(2)
	s.eventually(0, "run end 1 --frames 3 --site ridgeway")
	s.eventually(0, "run delete 1 --force --site ridgeway")
	s.awaitDeletionAt(s.Config.Select("", cluster.Buffer)[0])

	send(0)
	send(1)
	s.expect(0, "run delete 1 --now --force --site ridgeway", "for good")
	s.start(away...)
	s.atBothSites(0, "run list", "1 deleted, with 2 late frames")
	s.restart(cluster.Buffer, cluster.Store)
	s.atBothSites(0, "get 1 s000 0-1 --local", "no hitsno hits")
	s.atBothSites(exitNotFound, "get 1 s000 2", "was deleted")
}

// A site that cannot hear the readout takes a live run for a quiet one.
func TestADeletionSparesTheFramesThatItCouldNotSee(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.DeleteGrace = time.Millisecond }
	s := newOperator(t, shape)
	buffers, stores := s.Config.Select("", cluster.Buffer), s.Config.Select("", cluster.Store)
	s.send(1, "s000", 0, 1)
	s.send(1, "s000", 2, 1)
	s.atBothSites(0, "get 1 s000 0,2 --local")

	// Only the buffer has frame 1, which lies between the others in its number and closes after them.
	s.kill(stores...)
	unseen := s.send(1, "s000", 1, 1)
	s.kill(buffers...)
	s.start(stores...)
	s.eventually(0, "run delete 1 --force")
	s.atBothSites(0, "run list", "1 deleted")
	s.expect(0, "run delete 1 --now", "for good")

	s.start(buffers...)
	for _, site := range s.Config.Sites {
		if got := s.eventually(0, "get 1 s000 1 --local --site "+site); got != string(unseen) {
			t.Errorf("%s does not serve the frame that the deletion did not see", site)
		}
	}
	s.atBothSites(exitNotFound, "get 1 s000 2", "was deleted")
	s.atBothSites(0, "status", "A deleted run has new frames")
}

func TestOnlyTheLedgersMajorityDeletesARun(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.expect(0, "run end 1 --frames 2")
	s.atBothSites(0, "wait 1")
	s.eventually(0, "gaps 1 --site corbel")
	s.eventually(0, "run delete 1 --site corbel")

	rest := slices.Concat(s.at(local.Ridgeway), s.at(cluster.Readout))
	s.kill(rest...)
	corbel := s.client.At(local.Corbel)
	corbel.Patience = 0
	_, purging := corbel.DeleteRun(t.Context(), 1, client.DeleteOptions{Now: true})
	for _, err := range []error{purging, corbel.UndeleteRun(t.Context(), 1)} {
		if client.StatusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("a site on its own answered %v", err)
		}
	}
	s.start(rest...)
	s.eventually(0, "run undelete 1 --site ridgeway")
	s.eventually(0, "verify 1", "4 frames and 4 outputs")
}

// Each demand is that something does not happen too soon, so a slow machine cannot fail it.
func TestAGraceEndsByItselfAndRunsOnlyWithTheLedger(t *testing.T) {
	const grace, away = 12 * time.Second, 3 * time.Second
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.DeleteGrace = grace }
	s := newOperator(t, shape)
	s.take(1, 1)
	s.expect(0, "run end 1 --frames 1")
	s.atBothSites(0, "wait 1")
	s.atBothSites(0, "gaps 1")

	asked := time.Now()
	s.eventually(0, "run delete 1")
	s.kill(s.members()...)
	o := s.outsider()
	for _, keeper := range o.keepers() {
		until(t, func() error {
			_, metrics := o.ask(http.MethodGet, keeper+"/metrics", nil)
			return check(bytes.Contains(metrics, []byte("_ledger_usable 0")), keeper+" has not missed the ledger")
		})
	}
	before := must(s.client.RunWithoutPasses(t.Context(), 1)).GraceSeconds
	time.Sleep(away)
	if after := must(s.client.RunWithoutPasses(t.Context(), 1)).GraceSeconds; after < before-1 { // a keeper's last count may have been under way
		t.Errorf("without the ledger, the grace that is left went from %v s to %v", before, after)
	}
	s.start(s.members()...)
	until(t, func() error {
		run, err := s.client.Run(t.Context(), 1)
		return errors.Join(err, check(run.Purged, "the run is not purged"))
	})
	if took := time.Since(asked); took < grace+away {
		t.Errorf("a grace of %v, with the ledger away for %v, was over after %v", grace, away, took)
	}
}

func (s *shift) awaitDeletionAt(n *cluster.Node) {
	until(s.t, func() error { return check(s.runsRecordedAt(n)[1].Deleted(), n.Name+" has not heard of the deletion") })
}

// Outputs that were on their way when a pass was cancelled never get a result, so no winner replaces them.
func TestACancelledPassLeavesNothingOnADrainingStore(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	signals := t.TempDir()
	line := "touch " + signals + "/started; until [ -e $BUTTERFLY_DIR/go ]; do sleep 0.1; done; cat"
	shape.Programs["slow"] = cluster.Program{Command: []string{"sh", "-c", line}, Dir: signals, Link: cluster.Paths{}}
	s := newOperator(t, shape)
	s.take(1, 4)
	s.expect(0, "run end 1 --frames 4")
	s.eventually(0, "verify 1", "8 frames and 8 outputs")
	s.expect(0, "reprocess 1 typo --program slow")
	until(t, func() error { _, err := os.Stat(filepath.Join(signals, "started")); return err })

	// With the ledger away, outputs are stored and cannot be committed.
	ledger := s.Config.Select("", cluster.Ledger)
	before := s.storedBytes()
	s.kill(ledger...)
	must(0, os.WriteFile(filepath.Join(signals, "go"), nil, 0o600))
	until(t, func() error { return check(s.storedBytes() >= before+frameSize, "no output has been stored") })
	s.each("", cluster.Worker, s.Kill)
	s.each("", cluster.Keeper, s.Kill)
	s.start(slices.Concat(ledger, s.Config.Select("", cluster.Keeper))...)

	s.eventually(0, "pass cancel 1 typo", "0 of 8 frames")
	until(t, func() error { return check(s.storedBytes() < before+frameSize, "the outputs are still stored") })
	s.expect(0, "verify 1", "8 frames and 8 outputs")
}

func (s *shift) storedBytes() (bytes int64) {
	for _, n := range must(s.client.Status(s.t.Context())).Nodes {
		if n.Role == string(cluster.Store) {
			bytes += n.UsedBytes
		}
	}
	return bytes
}

func check(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func TestExportReplacesOnlyAManifest(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 1)
	s.eventually(0, "verify 1", "2 frames and 2 outputs")
	for range 2 {
		s.expect(0, "export 1 manifest")
	}
	s.expect(1, "export 1 "+s.ConfigPath(), "is not a manifest")
	must(cluster.Load(s.ConfigPath()))
	must(0, os.Mkdir(filepath.Join(s.dir, "directory"), 0o700))
	s.expect(1, "export 1 directory")
	if left := must(os.ReadDir(s.dir)); len(left) != 2 {
		t.Errorf("the exports left %v", left)
	}
}
