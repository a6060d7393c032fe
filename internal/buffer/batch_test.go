package buffer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestABatchThatFailsWholeIsCountedUnlessItsSenderHasMovedOn(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	for query, want := range map[string]int64{"/": 1, "/?elsewhere=true": 0} {
		r := httptest.NewRequestWithContext(gone, http.MethodPost, query, nil)
		r.Pattern = postBatch
		r.SetPathValue("run", "1")
		r.SetPathValue("stream", "s")
		b := new(buffer) // it has no storage, so a loss record would panic
		if b.turnAway(r, errors.New("the batch broke off")); b.door.turnedAway != want {
			t.Errorf("%s was counted %d times", query, b.door.turnedAway)
		}
	}
}
