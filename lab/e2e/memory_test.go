package e2e

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
)

// Each download of a large frame holds a MiB of its store's memory for as long as its reader likes.
func TestSlowDownloadsOf50MBAreBoundedAndHoldUpNoFrame(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.expect(0, "run start 1")
	if sent := o.pipe(noise(50_000_000), "send 1 s000 --frame-size 50MB"); sent.code != 0 {
		t.Fatal(sent)
	}
	o.eventually(0, "get 1 s000 0 --local --site corbel --output "+t.TempDir()+"/frame")

	// Only the request's own context bounds these downloads.
	slow, token := &http.Client{Transport: o.http.Transport}, must(auth.ReadToken(o.Config, auth.ReaderToken))
	for begun := 0; ; begun++ {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, o.Info().Sites[local.Corbel][0]+"/v1/runs/1/streams/s000/frames/0", nil))
		req.Header.Set("Authorization", "Bearer "+token)
		resp := must(slow.Do(req))
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusTooManyRequests {
			break
		}
		if resp.StatusCode != http.StatusOK || begun == 250 {
			t.Fatalf("after %d downloads that nobody reads, the next got %s", begun, resp.Status)
		}
	}
	o.send(1, "s001", 0, 1)
	o.expect(0, "run end 1 --frames 1")
	o.eventually(0, "get 1 s001 0 --pass prompt --local --site corbel")
}
