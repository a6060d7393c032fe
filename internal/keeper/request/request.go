// Package request has what the keeper's HTTP handlers share.
package request

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// WithoutPasses reports whether a request asks for runs without their passes.
func WithoutPasses(r *http.Request) bool { return r.URL.Query().Get("passes") == "false" }

// HeedsDoubt reports whether a request's sender has said that it looks for the signs of an answer that is in doubt.
func HeedsDoubt(r *http.Request) bool { return r.Header.Get(client.DoubtHeader) == "true" }

// ShowingLife sends interim answers while it works, since clients give up on a silent keeper.
// They have the status 100, which is the only one that all HTTP libraries pass over.
func ShowingLife(w http.ResponseWriter, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(watch.CatchUpWait):
			w.WriteHeader(http.StatusContinue)
		}
	}
}

// ReadAhead takes in a short body. Only behind the body does the server see that a client has hung up.
func ReadAhead(r *http.Request) {
	const short = 1024
	start, _ := io.ReadAll(io.LimitReader(r.Body, short)) // the handler meets the error again
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), r.Body), r.Body}
}

// A Target is what a request's path names. Parts that the path lacks are zero.
type Target = frame.Key

// Handler answers a request whose path has been parsed.
type Handler func(http.ResponseWriter, *http.Request, Target) error
