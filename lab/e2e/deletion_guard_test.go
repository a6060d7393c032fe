package e2e

import (
	"os"
	"testing"
)

// Bug 2005.
func TestEverySitesArchiveGuardsADeletion(t *testing.T) {
	s := newRetainer(t, 1)
	a, b := s.startSiteArchive(false), s.startSiteArchive(false)
	b.shut.Store(true)
	s.takeShortRuns(1, 2)
	s.eventually(0, "run delete 2")
	s.expect(0, "run pin 1")
	s.retain(0, &a.Archive, &b.Archive)
	s.atBothSites(0, "run list", "archived at ridgeway")
	s.expect(exitRefused, "run delete 2 --now --site ridgeway", "without a look at the archive")
	s.atBothSites(exitRefused, "run delete 1 --force", "not safe in corbel's archive")

	// That a run is on record as copied proves nothing.
	b.shut.Store(false)
	s.expect(0, "run unpin 1")
	s.awaitEvicted()
	file := a.bundles(1)[0]
	must(0, os.Rename(file, file+".aside"))
	s.atBothSites(exitRefused, "run delete 1", "not safe in ridgeway's archive")
	must(0, os.Rename(file+".aside", file))
	s.eventually(0, "run delete 1", "checked at "+b.URL+" and "+a.URL)
	s.eventually(0, "run delete 1 --now", "for good")
}
