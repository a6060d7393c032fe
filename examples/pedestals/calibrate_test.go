package pedestals

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// A keeper that has just started lists a destroyed output for a moment without its replacement,
// although another has just called the pass complete.
func TestAnOutputIsLeftOutOnlyIfItsFrameIsLost(t *testing.T) {
	for _, state := range []string{client.Saved, client.Lost} {
		answers := map[string]any{
			"prompt":  client.Pass{State: client.Complete, Complete: true, Done: 1},
			"results": client.Result{Stream: "s000", Status: client.OK, OutputLost: true},
			"story":   client.Story{State: state},
		}
		keeper := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer, known := answers[path.Base(r.URL.Path)]
			if !known {
				w.WriteHeader(http.StatusGone)
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		t.Cleanup(keeper.Close)
		ca := filepath.Join(t.TempDir(), "ca.pem")
		written := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: keeper.Certificate().Raw}), 0o600)
		c, err := client.New(client.Connection{CA: ca, Token: "any", Sites: map[string][]string{"site": {keeper.URL}}}, "")
		if err := errors.Join(written, err); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		if _, err := Calibrate(t.Context(), c, 1, client.Prompt); (err == nil) != (state == client.Lost) {
			t.Errorf("without the output of a frame that is %s, the calibration's error is %v", state, err)
		}
	}
}
