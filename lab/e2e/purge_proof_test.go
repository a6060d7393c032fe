package e2e

import (
	"bytes"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// archivedRun has run 1 in both archives, and in the stores.
func archivedRun(t *testing.T, tape bool, tune func(*cluster.Config)) curator {
	shape := leanShape()
	shape.Tune = tune
	c := newCurator(t, shape, tape, 0.99)
	c.takeWhole(1)
	c.atBothSites(0, "wait 1")
	c.awaitArchived(1, 8)
	return c
}

// leaveTheDisk leaves run 1's bundles only on tape, and so every one that is read from now on.
func leaveTheDisk(a *archivetest.Archive) {
	a.SmallDisk = true
	for name, f := range a.Files {
		if bundle, _ := path.Match(frameBundles, name); bundle {
			f.Locality = "TAPE"
		}
	}
}

// rotOne spoils one of run 1's bundles under its checksum, and gives a check that it has been replaced.
func (c curator) rotOne(a *archivetest.Archive) (checkMended func()) {
	var good []byte
	name := a.Glob(frameBundles)[0]
	a.Do(func() {
		good = a.Files[name].Data
		a.Files[name].Rot()
	})
	return func() {
		a.Do(func() {
			if !bytes.Equal(a.Files[name].Data, good) {
				c.t.Errorf("the run is gone, and %s is spoiled", name)
			}
		})
	}
}

// Bug 3946. No scrub comes during the grace.
func TestAPurgeRepeatsTheArchivesCheck(t *testing.T) {
	c := archivedRun(t, false, nil)
	c.eventually(0, "run delete 1")
	checkMended := c.rotOne(c.corbel)
	c.expect(exitRefused, "run delete 1 --now", "corbel's archive")
	c.eventually(0, "run delete 1 --now", "for good")
	checkMended()
	if outputs := c.corbel.Glob(outputBundles); len(outputs) != 4 { // bug 6002
		t.Errorf("the run is purged, and of its outputs the archive has %v", outputs)
	}
}

// Bug 3946.
func TestAGraceEndsOnlyOnceTheArchivesCheckHasPassedAgain(t *testing.T) {
	c := archivedRun(t, false, func(c *cluster.Config) { c.DeleteGrace = 3 * time.Second })
	c.eventually(0, "run delete 1")
	c.corbel.Do(func() { c.corbel.Before = func(*http.Request) int { return http.StatusForbidden } })
	checkMended := c.rotOne(c.corbel)
	c.atBothSites(0, "run list", "Run 1 cannot be purged yet", "corbel's archive", "403")
	c.corbel.Do(func() { c.corbel.Before = nil })
	c.awaitRun(1, "purged", func(r client.Run) bool { return r.Purged })
	checkMended()
}

// Bug 3123. The tape's copy is spoiled, and the one on the archive's disk was sound.
func TestAPurgeWaitsForTheTapeToGiveTheRunBack(t *testing.T) {
	c := archivedRun(t, true, nil)
	c.eventually(0, "run delete 1")
	c.expect(exitRefused, "run delete 1 --now", "tape has yet to give back")
	checkMended := c.rotOne(c.ridgeway)
	c.both(leaveTheDisk)
	c.eventually(0, "run delete 1 --now", "for good")
	checkMended()
}

// Bug 3123, for an archive that the operators fill.
func TestAPurgeWaitsForTheSharedTapeToGiveTheRunBack(t *testing.T) {
	c := archivedRun(t, false, nil)
	shared := archivetest.Start(t, true)
	c.ridgeway.Do(func() {
		shared.Do(func() {
			for name, f := range c.ridgeway.Files {
				shared.Files[name] = new(*f)
			}
		})
	})
	c.apply(func(config *cluster.Config) { config.Archive = &shared.Archive })
	c.eventually(0, "run delete 1")
	c.expect(exitRefused, "run delete 1 --now", "has yet to give back")
	c.rotOne(shared)
	shared.Do(func() { leaveTheDisk(shared) })
	name := shared.Glob(frameBundles)[0]
	c.eventually(exitRefused, "run delete 1 --now", name, "it differs")
	c.expect(0, "run undelete 1")
	c.ridgeway.Do(func() { shared.Do(func() { shared.Files[name].Data = c.ridgeway.Files[name].Data }) })
	c.eventually(0, "run delete 1")

	// Bug 6204. A bundle is lost once the tape has given it back, and its replacement has yet to come from tape.
	c.awaitRun(1, "given back", func(r client.Run) bool { return !r.Deleted.IsZero() && r.PurgeWaits == "" })
	var replacement *archivetest.File
	shared.Do(func() { replacement = shared.Files[name]; delete(shared.Files, name) })
	c.expect(exitRefused, "run delete 1 --now", name)
	shared.Do(func() { shared.Files[name] = replacement })
	c.expect(exitRefused, "run delete 1 --now", "Undelete the run")
	c.expect(0, "run undelete 1")
	c.eventually(0, "run delete 1")
	c.eventually(0, "run delete 1 --now", "for good")
}

// Bug 3123. Both archives keep every bundle on their disks.
func TestASiteEvictsOnlyWhatItsTapeHasGivenBackUnlessItTrustsIt(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Retention.Archives[local.Corbel].TrustTape = true }
	c := newCurator(t, shape, true, 0)
	c.takeWhole(1)
	c.awaitRun(1, "evicted at Corbel", func(r client.Run) bool { return r.Evicted[local.Corbel] == 8 })
	c.eventually(0, "status --json", `"unproven_bytes"`)
	if evicted := must(c.client.Run(t.Context(), 1)).Evicted[local.Ridgeway]; evicted > 0 {
		t.Fatalf("%d frames are evicted, and were never read from tape", evicted)
	}
	checkMended := c.rotOne(c.ridgeway)
	c.ridgeway.Do(func() { leaveTheDisk(c.ridgeway) })
	c.awaitAllEvicted(1, 8)
	checkMended()
}

// Bug 5004.
func TestATapeThatFailsEveryRequestIsReported(t *testing.T) {
	c := archivedRun(t, true, nil)
	c.corbel.Do(func() {
		leaveTheDisk(c.corbel)
		for _, f := range c.corbel.Files {
			f.Mishaps = 1000
		}
	})
	c.eventually(0, "status", "Corbel's archiving is stuck", "cannot fetch")
}

// Bug 3421. Ridgeway's store, which evicted the run, is replaced by one that knows nothing of that.
func TestAStoreIsDrainedOfFramesWhoseEvictionHasLostItsWitness(t *testing.T) {
	shape := leanShape()
	shape.Sites[1].Stores = 2
	shape.Tune = func(c *cluster.Config) { delete(c.Retention.Archives, local.Corbel) }
	c := newCurator(t, shape, false, 0)
	c.take(1, 16)
	c.expect(0, "run end 1 --frames 16")
	c.awaitRun(1, "evicted", func(r client.Run) bool { return r.Evicted[local.Ridgeway] == 32 })
	witness := c.Config.Select(local.Ridgeway, cluster.Store)[0]
	leaving := c.Config.Select(local.Corbel, cluster.Store)[0]
	c.destroy(witness)
	c.start(witness)
	c.apply(func(config *cluster.Config) { config.Node(leaving.Name).Draining = true })
	c.eventually(0, "status", leaving.Name+" is drained")
}

func TestARunWithUnknownFramesIsNotPurged(t *testing.T) {
	s := newOperator(t, leanShape())
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.take(1, 2)
	s.awaitRun(1, "saved", func(r client.Run) bool { return r.Saved == 4 })
	s.kill(buffer)
	s.eventually(0, "run end 1 --frames 4 --force")
	s.eventually(0, "run delete 1 --force")
	s.expect(exitRefused, "run delete 1 --now --force", "frames 2-3", "are unknown")
	s.eventually(0, "run list", "Run 1 cannot be purged yet")
	s.start(buffer)
	s.eventually(0, "run delete 1 --now", "for good")
}

// Every machine answers, so nothing more can be learnt of the frames that one stream never sent.
func TestAnAbandonedRunIsPurged(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.send(1, "s000", 0, 5)
	s.send(1, "s001", 0, 2)
	s.eventually(0, "run delete 1 --force")
	s.eventually(0, "run delete 1 --now", "for good")
}

// Bugs 1364 and 3121.
func TestARunIsArchivedBesideADeadBufferAndItsUnknownFramesAreNotRestoredAsLost(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Deadline = 12 * time.Second }
	c := newCurator(t, shape, false, 0.99)
	c.take(1, 2)
	c.awaitRun(1, "saved", func(r client.Run) bool { return r.Saved == 4 })
	c.kill(c.Config.Select("", cluster.Buffer)[0])
	c.eventually(0, "run end 1 --frames 4 --force")
	c.await("the bundles account for every frame", func() bool {
		return strings.Contains(c.pipe(nil, "run restore 9"+c.fetchArchived()).err, "--accept-lost")
	})
}
