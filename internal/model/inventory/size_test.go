package inventory

import (
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestRunsWithLongKeysArePaged(t *testing.T) {
	inv, keys := New(), strings.Repeat("x", 4_000_000)
	for run := range uint64(18) {
		inv.Merge(Records{Runs: map[uint64]RunRecord{run: {Opened: 1, Keys: keys}}})
	}
	heard := map[uint64]bool{}
	for page := (Update{More: true}); page.More; {
		page = inv.Since(page.Version)
		if message, err := cbor.Marshal(page); err != nil || len(message) > 3*PageBytes {
			t.Fatalf("a page takes %d bytes: %v", len(message), err)
		}
		for run := range page.Runs {
			heard[run] = true
		}
	}
	if len(heard) != 18 {
		t.Errorf("the pages have %d runs", len(heard))
	}
}
