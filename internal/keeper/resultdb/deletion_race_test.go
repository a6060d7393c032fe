package resultdb_test

import (
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bug 2208.
func TestOfANewPassAndADeletionTheLaterHasSeenTheOther(t *testing.T) {
	t.Parallel()
	k, ctx := newBed(t).keeper("a"), t.Context()
	ended := inventory.RunRecord{Sequence: 1, Ended: true}
	deleted := ended
	deleted.Deletion.Delete(1, nil)
	retry(t, func() error { return k.SwapRun(ctx, 1, k.StoredRun(1), ended) })

	checked := k.StoredRun(1)
	retry(t, func() (err error) { _, _, err = k.Begin(ctx, results.Pass{Run: 1, Name: "first"}); return err })
	if k.SwapRun(ctx, 1, checked, deleted) == nil {
		t.Error("a deletion was recorded that had not seen the pass")
	}
	retry(t, func() error { return k.SwapRun(ctx, 1, k.StoredRun(1), deleted) })
	if _, _, err := k.Begin(ctx, results.Pass{Run: 1, Name: "second"}); !errors.Is(err, results.ErrForgotten) {
		t.Errorf("a pass over the deleted run gets %v", err)
	}
}
