package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func TestOneKeepersDenialIsNotTheLastWord(t *testing.T) {
	denying := twoSites(t, answer(401, ""), answer(200, `{"site":"far"}`))
	misnamed := twoSites(t, unasked(t), answer(200, `{"site":"far"}`))
	misnamed.keepers[0].url = strings.Replace(misnamed.keepers[0].url, "127.0.0.1", "localhost", 1)
	for what, c := range map[string]*Client{"a 401": denying, "a certificate that does not fit": misnamed} {
		if status, err := c.Status(t.Context()); err != nil || status.Site != "far" {
			t.Errorf("after %s, got %+v, %v", what, status.Site, err)
		}
	}
	c := twoSites(t, answer(401, ""), hangUp)
	if _, err := c.Status(t.Context()); StatusOf(err) != 401 || errors.Is(err, ErrUnreachable) {
		t.Errorf("a wrong token, with one site dark, got %v", err)
	}
}

func TestSendRepeatsWhileItsTokenCannotBeChecked(t *testing.T) {
	var tries atomic.Int32
	c := twoSites(t, func(w http.ResponseWriter, _ *http.Request) {
		if tries.Add(1) < 3 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, unasked(t))
	if err := c.Send(t.Context(), name, []byte("x"), 0); err != nil || tries.Load() != 3 {
		t.Errorf("got %v after %d tries", err, tries.Load())
	}
}

// A tokenUser is a client whose token is in a file, and a cluster that takes one token at a time.
type tokenUser struct {
	*Client
	write   func(token string)
	valid   atomic.Value
	denials atomic.Int32
}

func newTokenUser(t *testing.T, discovered bool) *tokenUser {
	u, path := new(tokenUser), filepath.Join(t.TempDir(), "file")
	node := func(w http.ResponseWriter, r *http.Request) {
		if valid := u.valid.Load().(string); r.Header.Get("Authorization") != "Bearer "+valid {
			if u.denials.Add(1)%3 == 0 && strings.HasPrefix(valid, "late") {
				u.write(valid)
			}
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, "{}")
	}
	conn := twoSites(t, node, node).conn
	u.write = func(token string) {
		renewed, text := conn, []byte(token+"\n")
		if renewed.Token = token; !discovered {
			text = assert.Must(json.Marshal(renewed))
		}
		assert.Must(0, os.WriteFile(path, text, 0o600))
	}
	u.write("first")
	if discovered {
		t.Setenv("BEARER_TOKEN", "")
		t.Setenv("BEARER_TOKEN_FILE", path)
		conn.Token = assert.Must(DiscoverToken())
	} else {
		conn = assert.Must(Load(path))
	}
	u.Client = assert.Must(New(conn, "near"))
	t.Cleanup(u.Close)
	return u
}

func TestATokensFileIsReadAgain(t *testing.T) {
	for _, discovered := range []bool{false, true} {
		u := newTokenUser(t, discovered)
		send := func(valid string) error { u.valid.Store(valid); return u.Send(t.Context(), name, []byte("x"), 0) }
		ask := func(valid string) error { u.valid.Store(valid); _, err := u.Status(t.Context()); return err }
		if err := send("another"); StatusOf(err) != 401 || u.denials.Swap(0) != 1 {
			t.Errorf("a token that never worked should be denied at once, but got %v", err)
		}
		assert.Must(0, send("first"))
		for _, written := range []string{"second", ""} { // a file that is being written in its place is empty
			u.write(written)
			if err := errors.Join(send("second"), ask("second")); err != nil || u.denials.Load() != 0 {
				t.Errorf("with %q in the file, got %v after %d denials", written, err, u.denials.Load())
			}
		}
		if err := errors.Join(send("late"), ask("later")); err != nil {
			t.Errorf("with a renewal that came late, got %v", err)
		}
		u.Patience = 0
		if err := ask("never"); StatusOf(err) != 401 || errors.Is(err, ErrUnreachable) {
			t.Errorf("with no renewal, got %v", err)
		}
	}
}
