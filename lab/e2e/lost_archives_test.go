package e2e

import (
	"os"
	"strings"
	"testing"
)

// Bug 1710.
func TestNoCommandCallsFramesSafeThatBothArchivesHaveLost(t *testing.T) {
	s := newRetainer(t, 1)
	a, b := s.startSiteArchive(false), s.startSiteArchive(false)
	s.retain(0, &a.Archive, &b.Archive)
	sent := s.takeWhole(1)
	s.awaitEvicted()
	file := a.bundles(1)[0]
	must(0, os.Rename(file, file+"-mislaid"))
	must(0, os.Remove(b.bundles(1)[0]))
	s.expect(exitUnfinished, "verify 1", "not safe in")

	const why = "no store has it, and no archive does any more"
	if said := s.eventually(exitUnfinished, "gaps 1", "NO COPY IS KNOWN"); strings.Contains(said, "safe") {
		t.Errorf("gaps says: %s", said)
	}
	s.atBothSites(0, "where 1 s000 0", "is MISSING", why)
	s.atBothSites(exitRefused, "get 1 s000 0", why)
	s.atBothSites(0, "run list", "2 frames IN NO STORE OR ARCHIVE")
	s.atBothSites(0, "status", "The archives have lost frames", "2 saved frames of run 1")
	s.expect(exitUnfinished, "run recall 1 --timeout 1ms", "not back")

	must(0, os.Rename(file+"-mislaid", file))
	if s.eventually(0, "get 1 s000 0-3") != sent {
		t.Error("other bytes have come back")
	}
	s.atBothSites(0, "gaps 1", "all 8 frames are saved")
}
