package resultdb_test

import (
	"errors"
	"testing"
)

// Bug 2007.
func TestAMapAndARunsRecordEachCommitWithTheOtherAsItWasRead(t *testing.T) {
	k := newBed(t).keeper("a")
	read := k.StoredRun(7)
	pinned := read.RunRecord
	pinned.Retention.Pinned = true
	retry(t, func() error { return k.SwapClusterMap(t.Context(), nil, []byte("first")) })
	if err := k.SwapRun(t.Context(), 7, read, pinned); err == nil {
		t.Fatal("a step that went by an earlier map is taken")
	}

	refused := errors.New("a run is pinned")
	premise := func() error {
		if k.StoredRun(7).Retention.Pinned {
			return refused
		}
		return k.SwapRun(t.Context(), 7, k.StoredRun(7), pinned) // just after the check
	}
	retry(t, func() error {
		err := k.SwapClusterMap(t.Context(), []byte("first"), []byte("second"), premise)
		if err == nil {
			t.Fatal("a map is taken whose premise no longer holds")
		} else if errors.Is(err, refused) {
			return nil
		}
		return err
	})
}
