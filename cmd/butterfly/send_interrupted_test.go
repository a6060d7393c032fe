package main

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// sendThenInterrupt reads three frames whole, and is interrupted as it reads the last.
func sendThenInterrupt(t *testing.T, s *session) error {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	return s.send(
		ctx,
		client.Name{Run: 1, Stream: "s000"},
		client.Extent{},
		0,
		0,
		func(context.Context) iter.Seq2[numbered, error] {
			return func(yield func(numbered, error) bool) {
				_ = yield(numbered{n: 0}, nil) && yield(numbered{n: 1}, nil)
				interrupt()
				yield(numbered{n: 2}, nil)
			}
		},
	)
}

func acknowledge(w http.ResponseWriter) {
	w.Header().Set("Butterfly-Checksum", frame.SumOf(nil).String())
	w.WriteHeader(http.StatusCreated)
}

// Bug 3325.
func TestAnInterruptedSendDeliversWhatItHasRead(t *testing.T) {
	var taken atomic.Int32
	s, _ := sessionWith(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			taken.Add(1)
		}
		acknowledge(w)
	})
	if err := sendThenInterrupt(t, s); !errors.Is(err, context.Canceled) || taken.Load() < 3 {
		t.Errorf("%d frames were taken, and it ended with %v", taken.Load(), err)
	}
}

// Bug 3325.
func TestAnInterruptedSendNamesAllThatItCouldNotDeliver(t *testing.T) {
	s, _ := sessionWith(t, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.ReadAll(r.Body); !strings.HasSuffix(r.URL.Path, "/0") {
			<-r.Context().Done()
			panic(http.ErrAbortHandler)
		}
		acknowledge(w)
	})
	s.client.Patience = 0
	if err := sendThenInterrupt(t, s); err == nil || !strings.Contains(err.Error(), "frames 1-2 were read") {
		t.Errorf("it ended with %v", err)
	}
}
