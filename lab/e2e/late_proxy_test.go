package e2e

import (
	"net/http"
	"testing"
)

// Bug 2614. A proxy sends what it has held up on a new connection, so only the request itself shows its age.
func TestAnEndThatAProxyHeldUpDoesNotEndAReopenedRun(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	s.expect(0, "run end 1 --frames 2")
	s.expect(0, "run reopen 1")
	for _, keeper := range s.outsider().keepers() {
		status, answer := s.outsider().ask(http.MethodPost, keeper+"/v1/runs/1/end", []byte(`{"frames": 2}`))
		if status != http.StatusPreconditionRequired && status != http.StatusServiceUnavailable {
			t.Errorf("the late end got %d: %.80s", status, answer)
		}
	}
	if must(s.client.Run(t.Context(), 1)).Ended {
		t.Error("the reopened run has ended")
	}
	s.expect(0, "run end 1 --frames 2")
}
