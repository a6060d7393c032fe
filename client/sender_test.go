package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

// Bugs 2002 and 2609.
func TestAFlushHandsALostFrameBackOnce(t *testing.T) {
	for fate, tell := range map[string]http.HandlerFunc{
		"wiped":  func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `["absent"]`) },
		"silent": hangUp,
	} {
		var puts atomic.Int32
		c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodPost:
				tell(w, r)
			case puts.Add(1) == 1:
				w.WriteHeader(http.StatusAccepted)
			default:
				w.WriteHeader(http.StatusConflict)
			}
		}, unasked(t))
		c.Patience = 0
		sender := c.NewSender(name.Stream, DefaultMemory)
		if err := sender.Send(t.Context(), name.Run, name.Frame, content, 0); err != nil {
			t.Fatal(err)
		}
		err := sender.Flush(t.Context())
		lost, ok := errors.AsType[*UnsentError](err)
		if !ok || len(lost.Frames) != 1 || lost.Frames[0].Name != name || !bytes.Equal(lost.Frames[0].Data, content) {
			t.Errorf("with a %s buffer, the flush gave %v", fate, err)
		}
		if err := sender.Flush(t.Context()); err != nil {
			t.Errorf("with a %s buffer, the next flush gave %v", fate, err)
		}
		sender.Close()
	}
}
