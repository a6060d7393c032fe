package main

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 803. The keeper's answer is that for a pass whose calibration came from a run that f8cda1f purged.
func TestWaitDoesNotVouchForAnUnknownFile(t *testing.T) {
	s, _ := sessionWith(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Pass{ // a failure shows at the client
			Run: 8, Name: client.Prompt, Complete: true,
			UnknownFiles: []string{"runs/7/passes/calibration/streams/s000/frames/0"},
			Doubt:        "they rest on runs/7/passes/calibration/streams/s000/frames/0, whose result is gone",
		})
	})
	pass, err := s.waitFor(t.Context(), 8, client.Prompt)
	if len(pass.UnknownFiles) != 1 {
		t.Fatalf("the pass is %+v: %v", pass, err)
	}
	if err == nil && s.client.Whole(t.Context(), pass) == nil {
		t.Errorf("wait exits 0, though %s may have been incomplete", pass.UnknownFiles[0])
	}
}
