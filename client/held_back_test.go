package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"
)

// Bug 3327.
func TestASendThatWaitsForMemoryGivesUpOnASilentBuffer(t *testing.T) {
	c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			hangUp(w, r)
			return
		}
		w.WriteHeader(http.StatusAccepted)
	}, unasked(t))
	c.Patience = 0
	sender := c.NewSender(name.Stream, 1)
	defer sender.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := sender.Send(ctx, name.Run, 0, content, 0); err != nil {
		t.Fatal(err)
	}
	if err := sender.Send(ctx, name.Run, 1, content, 0); !errors.Is(err, ErrUnreachable) {
		t.Errorf("it ended with %v", err)
	}
}
