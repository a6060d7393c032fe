package audit

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 3125.
func TestVerifyRereadsAFailuresLog(t *testing.T) {
	sites := map[string]*site{"east": healthySite(), "west": healthySite()}
	for _, s := range sites {
		s.results[0].Status, s.results[0].LogSize = client.Failed, 6
	}
	if found := verify(t, sites).Differences; len(found) > 0 {
		t.Errorf("both sites have the log: %+v", found)
	}
	delete(sites["west"].bytes, theOutput)
	found := verify(t, sites).Differences
	if len(found) != 1 || found[0].Problem != "west has no good copy of the failure's log" {
		t.Errorf("one site lacks the log: %+v", found)
	}
}
