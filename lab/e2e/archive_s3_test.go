package e2e

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

const frameBundles, outputBundles = "1/*/*.tar", "1/passes/*/*/*.tar"

// evictedToS3 has run 1 and its outputs in both sites' buckets.
func evictedToS3(t *testing.T, scrubPeriod time.Duration) curator {
	shape, here, there := leanShape(), archivetest.StartS3(t), archivetest.StartS3(t)
	shape.Tune = func(c *cluster.Config) {
		c.ScrubPeriod, c.Retention.Outputs = scrubPeriod, []string{client.Prompt}
		*c.Retention.Archives[local.Ridgeway], *c.Retention.Archives[local.Corbel] = here.Archive, there.Archive
	}
	c := newCurator(t, shape, false, 0)
	c.ridgeway, c.corbel = here, there
	c.takeWhole(1)
	c.awaitAllEvicted(1, 8)
	c.awaitFiles(here, outputBundles, 4)
	c.awaitFiles(there, outputBundles, 4)
	c.eventually(0, "verify 1")
	return c
}

// chill moves the bundles to a cold class, from which none comes back for now.
func chill(a *archivetest.Archive) {
	a.Busy = true
	for path, f := range a.Files {
		if strings.HasSuffix(path, ".tar") {
			f.Locality = "TAPE"
		}
	}
}

// Bugs 3722 and 4003.
func TestTheScrubReplacesS3ObjectsThatHaveChangedOrRotted(t *testing.T) {
	c := evictedToS3(t, 2*time.Second)
	a, change, rot := c.ridgeway, (*archivetest.File).Spoil, (*archivetest.File).Rot
	for _, damage := range []struct {
		pattern, locality string
		do                func(*archivetest.File)
	}{
		{"1/s000/*.tar", "DISK", change}, {"1/s001/*.tar", "TAPE", change}, {outputBundles, "DISK", change},
		{"1/s000/*.tar", "DISK", rot}, {"1/s001/*.tar", "TAPE", rot}, {outputBundles, "DISK", rot},
	} {
		var good []byte
		path := a.Glob(damage.pattern)[0]
		a.Do(func() {
			f := a.Files[path]
			good, f.Locality = f.Data, damage.locality
			damage.do(f)
		})
		c.await(path+" is replaced", func() (sound bool) {
			a.Do(func() { sound = bytes.Equal(a.Files[path].Data, good) })
			return sound
		})
	}
}

// Bug 3724.
func TestARunInColdS3IsDeletedWithoutARestore(t *testing.T) {
	c := evictedToS3(t, time.Hour)
	c.both(chill)
	c.expect(0, "run delete 1")
}

// Bugs 3722 and 3724. An earlier release left no receipts.
func TestADeletionRestoresTheColdObjectsThatWereNotReadAsTheyAre(t *testing.T) {
	c := evictedToS3(t, time.Hour)
	lose(c.ridgeway, "manifests/read/*")
	c.both(chill)
	var good []byte
	path := c.corbel.Glob(frameBundles)[0]
	c.corbel.Do(func() {
		good = c.corbel.Files[path].Data
		c.corbel.Files[path].Spoil()
	})
	c.expect(exitRefused, "run delete 1", "delete the run again later")
	c.both(func(a *archivetest.Archive) { a.Busy = false })
	c.eventually(exitRefused, "run delete 1", "not safe in corbel's archive", path)
	c.corbel.Do(func() { c.corbel.Files[path].Data = good })
	c.eventually(0, "run delete 1")
}

// Bugs 4122 and 4123.
func TestColdOutputsAreRestoredBesideTheFramesAndAreWaitedFor(t *testing.T) {
	c := evictedToS3(t, time.Hour)
	a, output := c.ridgeway, "/"+c.ridgeway.Glob(outputBundles)[0]
	var asked atomic.Int32
	lose(a, "manifests/read/*")
	a.Do(func() {
		chill(a)
		a.Before = func(r *http.Request) int {
			if r.URL.Path == output && r.URL.Query().Has("restore") {
				asked.Add(1)
			}
			return 0
		}
	})
	c.expect(exitRefused, "run delete 1", "delete the run again later")
	if asked.Load() == 0 {
		t.Error("the deletion leaves the outputs cold until the frames have been restored")
	}
	a.Do(func() { a.Busy = false })
	c.expect(0, "verify 1")
}
