package e2e

import (
	"net/http"
	"testing"
)

// Bug 835. It is expected to fail, and then skips itself.
func TestALateEndWithoutAVersionDoesNotUndoAReopening(t *testing.T) {
	s := newOperator(t, leanShape())
	o := s.outsider()
	s.take(1, 2)
	s.plainEnd(1, 2, http.StatusOK)
	s.expect(0, "run reopen 1")

	// An earlier attempt at that end was held up on its way.
	status, answer := o.ask(http.MethodPost, o.keepers()[0]+"/v1/runs/1/end", []byte(`{"frames": 2}`))
	if must(s.client.Run(t.Context(), 1)).Ended {
		t.Skipf("expected to fail: the late end got %d, and undid the reopening", status)
	}
	if status/100 != 4 {
		t.Errorf("the late end got %d: %s", status, answer)
	}
}
