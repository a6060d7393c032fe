package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func oftenScrubbed(t *testing.T, evictAbove float64) curator {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.ScrubPeriod = 2 * time.Second }
	c := newCurator(t, shape, false, evictAbove)
	c.takeWhole(1)
	c.expect(0, "wait 1")
	return c
}

// Bug 3946.
func TestAPurgeWaitsForBundlesThatAreLostInTheGrace(t *testing.T) {
	c := oftenScrubbed(t, 0.99)
	c.awaitArchived(1, 8)
	c.eventually(0, "run delete 1")
	var mended atomic.Bool
	c.corbel.Do(func() {
		c.corbel.Before = func(r *http.Request) int {
			if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/1/") && !mended.Load() {
				return http.StatusInsufficientStorage
			}
			return 0
		}
	})
	lose(c.corbel, frameBundles)
	c.eventually(0, "run list", "corbel's archive has lost frames")
	c.expect(exitRefused, "run delete 1 --now", "corbel's archive has lost frames", "with --force") // bug 3990
	mended.Store(true)
	c.eventually(0, "run delete 1 --now")
	if bundles := c.corbel.Glob(frameBundles); len(bundles) != 4 {
		t.Errorf("the run is purged, and the archive has %v", bundles)
	}
}

// Bug 3945. Ridgeway must recall the frames, so that Corbel can fetch them and copy them again.
func TestAnEvictedRunIsRepairedInItsGrace(t *testing.T) {
	c := oftenScrubbed(t, 0)
	c.awaitAllEvicted(1, 8)
	c.eventually(0, "run delete 1 --skip-archive-check")
	lose(c.corbel, frameBundles)
	c.awaitFiles(c.corbel, frameBundles, 4)
}
