package main

import (
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestSmallFramesAreAskedForAheadAndWrittenInOrder(t *testing.T) {
	askedForLater := make(chan struct{})
	noteLater := sync.OnceFunc(func() { close(askedForLater) })
	s, _ := sessionWith(t, func(w http.ResponseWriter, r *http.Request) {
		n := path.Base(r.URL.Path)
		switch n {
		case "1":
			select {
			case <-askedForLater:
			case <-time.After(time.Minute):
				t.Error("frame 5 waits for frame 1")
			}
		case "5":
			noteLater()
		case "7":
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Butterfly-Checksum", frame.SumOf([]byte(n)).String())
		w.Write([]byte(n))
	})
	var printed strings.Builder
	s.out = &printed
	g := &getter{session: s}
	err := g.getSome(t.Context(), client.Name{Run: 1, Stream: "s000"}, assert.Must(frame.ParseSet("0-20")))
	if printed.String() != "0123456" || client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("it printed %q, and ended with %v", &printed, err)
	}
}
