package e2e

import (
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// takesFiles has Corbel's archive take new files, or refuse them.
func (c curator) takesFiles(takes bool) {
	c.corbel.Do(func() {
		c.corbel.Before = func(r *http.Request) int {
			if r.Method == http.MethodPut && !takes {
				return http.StatusInsufficientStorage
			}
			return 0
		}
	})
}

// fetchArchived fetches the bundles of run 1 from Corbel's archive, and lists them for a command line.
func (c curator) fetchArchived() (files string) {
	for _, p := range c.corbel.Glob("1/*/*.tar") {
		c.corbel.Do(func() { must(0, os.WriteFile(filepath.Join(c.dir, path.Base(p)), c.corbel.Files[p].Data, 0o600)) })
		files += " " + path.Base(p)
	}
	return files
}

// Bugs 3205 and 3121.
func TestADeletedRunComesBackWithItsLastEndAndItsLateFrames(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0.99)
	c.expect(0, "run start 1")
	c.send(1, "s000", 0, 3)
	c.send(1, "s001", 0, 2)
	c.expect(0, "run end 1 --frames 2 --force")
	c.awaitArchived(1, 5)
	early := c.fetchArchived()
	c.send(1, "s001", 2, 1)
	c.awaitArchived(1, 6)

	c.takesFiles(false)
	c.expect(0, "run end 1 --frames 3 --force")
	c.atBothSites(0, "wait 1", "6 results")
	c.eventually(exitRefused, "run delete 1", "corbel's archive", "present end")
	c.takesFiles(true)
	c.eventually(0, "run delete 1")
	c.eventually(0, "run delete 1 --now")

	c.expect(exitUsage, "run restore 8"+early, "had 6 frames, and these bundles have 5")
	c.expect(0, "run restore 8"+c.fetchArchived())
	c.awaitRun(8, "restored", func(r client.Run) bool { return r.Frames == 3 && r.Saved == 6 })
}

// Bug 3130.
func TestVerifyFailsForOutputsThatAnArchiveWillNotTakeAgain(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Retention.Outputs = []string{client.Prompt} }
	c := newCurator(t, shape, false, 0)
	c.takeWhole(1)
	c.awaitAllEvicted(1, 8)
	c.awaitFiles(c.corbel, "1/passes/*/*/*.tar", 4)
	c.takesFiles(false)
	lose(c.corbel, "1/passes/*/*/*.tar")
	c.eventually(exitUnfinished, "verify 1", "the outputs are not safe in corbel's archive")
	c.takesFiles(true)
	c.eventually(0, "verify 1")
}

// Bugs 3342 and 3343.
func TestARepeatedDeletionChecksAMovedTapeAndTheOutputs(t *testing.T) {
	moved := archivetest.Start(t, true)
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Retention.Outputs = []string{} }
	c := newCurator(t, shape, true, 0.99)
	c.both(smallDisk)
	moved.Do(func() { smallDisk(moved) })
	c.takeWhole(1)
	c.atBothSites(0, "wait 1")
	c.awaitArchived(1, 8)
	c.eventually(0, "run delete 1")
	c.corbel.Do(func() { moved.Do(func() { maps.Copy(moved.Files, c.corbel.Files) }); clear(c.corbel.Files) })
	c.edit(func(config *cluster.Config) {
		config.Retention.Archives[local.Corbel], config.Retention.Outputs = &moved.Archive, []string{client.Prompt}
	})
	c.expect(0, c.applying(""))
	c.await("the deletion is repeated", func() bool {
		c.pipe(nil, "run delete 1")
		return c.pipe(nil, "run delete 1 --now").code == 0
	})
	for _, a := range []*archivetest.Archive{c.ridgeway, moved} {
		if has := len(a.Glob("1/passes/*/*/*.tar")); has != 4 {
			t.Errorf("the run is purged, and an archive has %d of its 4 bundles of outputs", has)
		}
	}
}

// Bugs 3344 and 3345.
func TestARefusedDeletionOrRestoreChangesNothing(t *testing.T) {
	named := archivetest.Start(t, false)
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.send(1, "s000", 0, 1)
	s.expect(0, "run end 1 --frames 1 --force")
	s.eventually(0, "run delete 1")
	s.send(1, "s001", 0, 1)
	s.atBothSites(0, "run list --json", `"late":1`, `"saved":2`)
	s.edit(func(config *cluster.Config) { config.Archive = &named.Archive })
	s.expect(0, s.applying(""))
	s.eventually(exitRefused, "run delete 1 --skip-archive-check", "1 late frames")

	run := bundle.Run{Number: 7, Streams: []string{"retired"}, Frames: 1}
	laid := bundle.Contents{Run: run, Stream: "retired", Range: frame.Range{To: 1}, Copies: []frame.Copy{{}}}.Lay()
	must(0, os.WriteFile(filepath.Join(s.dir, laid.Name), laid.Parts[0].Text, 0o600))
	s.expect(exitNotFound, "run restore 8 "+laid.Name, "no stream", "--partial")
	if runs := must(s.client.RunsWithoutPasses(t.Context())); len(runs) != 1 {
		t.Errorf("the restore has opened a run: %+v", runs)
	}
}
