package main

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// sessionWith talks to one server, which is both its keeper and the buffer of the stream s000.
func sessionWith(t *testing.T, handler http.HandlerFunc) (s *session, notes *strings.Builder) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	conn := client.Connection{
		CA:    filepath.Join(t.TempDir(), "ca.pem"),
		Sites: map[string][]string{"a": {server.URL}}, Streams: map[string]string{"s000": server.URL},
	}
	if err := os.WriteFile(conn.CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := client.New(conn, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	notes = new(strings.Builder)
	return &session{client: c, conn: conn, out: io.Discard, notes: notes}, notes
}

// Bug 914: an interruption is the only way in which --follow ends.
func TestAnInterruptedSendNamesItsRefusedFrames(t *testing.T) {
	s, notes := sessionWith(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	err := s.send(
		t.Context(),
		client.Name{Run: 1, Stream: "s000"},
		client.Extent{},
		0,
		0,
		func(context.Context) iter.Seq2[numbered, error] {
			return func(yield func(numbered, error) bool) {
				_ = yield(numbered{n: 4, data: []byte("x")}, nil) && yield(numbered{}, context.Canceled)
			}
		},
	)
	if !errors.Is(err, client.ErrRefused) || !errors.Is(err, context.Canceled) ||
		!strings.Contains(notes.String(), "frame 4") {
		t.Errorf("it ended with %v, after the notes %q", err, notes)
	}
}

// Bug 918: each file was one frame, and kept its number for good.
func TestAFileIsNotSentWholeDespiteAFrameSize(t *testing.T) {
	s, _ := sessionWith(t, http.NotFound)
	file := filepath.Join(t.TempDir(), "cluster.json")
	text, _ := json.Marshal(s.conn)
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	send, _, _ := root.Find([]string{"send"})
	if err := send.ParseFlags([]string{"--connect", file, "--frame-size", "1B"}); err != nil {
		t.Fatal(err)
	}
	send.SetContext(t.Context())
	if err := send.RunE(send, []string{"1", "s000", file}); err == nil || !strings.Contains(err.Error(), "--frame-size") {
		t.Errorf("got %v", err)
	}
}

// Bug 919: JSON would put U+FFFD in the place of such a byte.
func TestAParameterMustBeUTF8(t *testing.T) {
	for pair, valid := range map[string]bool{"dir=Maße": true, "dir=Ma\xdfe": false, "Ma\xdfe=1": false} {
		if _, err := parseParameters([]string{pair}); (err == nil) != valid {
			t.Errorf("%q gave %v", pair, err)
		}
	}
}

// Bug 921.
func TestSomeOutputsOfAStalledPassComeWithANote(t *testing.T) {
	for _, stalled := range []string{"", "it began with other parameters"} {
		s, notes := sessionWith(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"stalled": %q}`, stalled) })
		g := getter{session: s}
		err := g.getSome(t.Context(), client.Name{Run: 1, Pass: "prompt", Stream: "s000"}, frame.Set{})
		if err != nil || !strings.Contains(notes.String(), stalled) || stalled == "" && notes.Len() > 0 {
			t.Errorf("it ended with %v, after the notes %q", err, notes)
		}
	}
}
