package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Each download of a large frame holds some of its store's memory for as long as its reader likes.
func TestSlowDownloadsOf50MBAreBoundedAndHoldUpNoFrame(t *testing.T) {
	shape := leanShape()
	// Without a limit, each download would first fill megabytes of its socket's buffers.
	shape.Tune = func(c *cluster.Config) { c.Limits = map[string]cluster.Limit{"token:reader": {Bytes: 1e6}} }
	o := newUser(t, shape).outsider()
	o.expect(0, "run start 1")
	if sent := o.pipe(noise(50_000_000), "send 1 s000 --frame-size 50MB"); sent.code != 0 {
		t.Fatal(sent)
	}
	o.eventually(0, "get 1 s000 0 --local --site corbel --dir "+t.TempDir())

	// Only the request's own context bounds these downloads.
	slow, token := &http.Client{Transport: o.http.Transport}, must(auth.ReadToken(o.Config, auth.ReaderToken))
	refusals := make(chan string, 600)
	for range cap(refusals) {
		go func() {
			req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, o.Info().Sites[local.Corbel][0]+"/v1/runs/1/streams/s000/frames/0", nil))
			req.Header.Set("Authorization", "Bearer "+token)
			resp, err := slow.Do(req)
			if err != nil {
				refusals <- err.Error()
				return
			}
			defer resp.Body.Close()
			var text []byte
			if resp.StatusCode == http.StatusTooManyRequests {
				text, _ = io.ReadAll(resp.Body)
			}
			refusals <- string(text)
			<-t.Context().Done()
		}()
	}
	all, begun := "", 0
	for range cap(refusals) {
		refusal := <-refusals
		if all += refusal; refusal == "" {
			begun++
		}
	}
	if begun < 500 {
		t.Errorf("only %d downloads with one token could begin", begun)
	}
	if !strings.Contains(all, "no memory to spare") {
		t.Fatalf("none of %d downloads that nobody reads was refused for want of memory: %s", cap(refusals), all)
	}
	o.send(1, "s001", 0, 1)
	o.expect(0, "run end 1 --frames 1")
	o.eventually(0, "get 1 s001 0 --pass prompt --local --site corbel")
}
