package keeper

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// The ledger used to cut it off, and other keepers then saw neither the stalls nor the workers.
func TestAnAnnouncementOfManyStalledPassesCanStillBeRead(t *testing.T) {
	for passes, wantKept := range map[int]int{20: 20, 1000: 16} {
		a := announcement{Workers: client.Workers{Workers: 3}, Stalled: map[string]string{}}
		for run := range passes {
			a.Stalled[stallKey(uint64(run), "prompt")] = strings.Repeat("x", 600)
		}
		var heard announcement
		value := a.encode()
		if err := json.Unmarshal(value, &heard); err != nil || len(value) > results.MaxAnnouncement || heard.Workers != a.Workers || len(heard.Stalled) < wantKept {
			t.Errorf("of %d passes, %d were heard in %d bytes: %v", passes, len(heard.Stalled), len(value), err)
		}
	}
}
