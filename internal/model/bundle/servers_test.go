package bundle

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A soundArchive has seven bundles on disk and on tape, behind a door at another address.
type soundArchive struct {
	config cluster.Archive
	files  []File
	pool   string // the address of its data server
	// atMost is how many paths the Tape REST API answers for at once.
	atMost int
	// door and atPool may answer a request in the archive's place.
	door, atPool func(http.ResponseWriter, *http.Request) bool
}

func newSoundArchive(t *testing.T) *soundArchive {
	pass := func(http.ResponseWriter, *http.Request) bool { return false }
	a := &soundArchive{atMost: tapeBatch, door: pass, atPool: pass}
	start := func(first *func(http.ResponseWriter, *http.Request) bool) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !(*first)(w, r) {
				a.serve(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	door, dir := start(&a.door), t.TempDir()
	a.pool = start(&a.atPool).URL
	a.config = cluster.Archive{URL: door.URL + "/raw", CA: filepath.Join(dir, "ca"), Credential: dir + "/token"}
	os.WriteFile(a.config.CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: door.Certificate().Raw}), 0o600)
	os.WriteFile(a.config.Credential, []byte("secret\n"), 0o600)
	b, _ := example()
	for i := range 7 {
		a.files = append(a.files, File{fmt.Sprintf("7/s%d/%s", i, b.Name), b.Size, frame.FormatAdler(b.Adler)})
	}
	return a
}

func (a *soundArchive) serve(w http.ResponseWriter, r *http.Request) {
	b, file := example()
	switch {
	case strings.HasPrefix(r.URL.Path, "/.well-known"):
		fmt.Fprintf(w, `{"endpoints": [{"uri": "%s/api", "version": "v1"}]}`, a.config.URL)
	case strings.HasSuffix(r.URL.Path, "/archiveinfo"):
		var question struct{ Paths []string }
		json.NewDecoder(r.Body).Decode(&question)
		var answers []map[string]string
		for _, path := range question.Paths[max(0, len(question.Paths)-a.atMost):] {
			answers = append(answers, map[string]string{"path": path, "locality": diskAndTape})
		}
		json.NewEncoder(w).Encode(answers)
	default:
		w.Header().Set("Digest", "adler32="+frame.FormatAdler(b.Adler))
		w.Header().Set("Content-Length", fmt.Sprint(b.Size))
		w.Write(file)
	}
}

func (a *soundArchive) redirect(status int) {
	a.door = func(w http.ResponseWriter, r *http.Request) bool {
		http.Redirect(w, r, a.pool+r.URL.Path, status)
		return true
	}
}

// refuse answers with a status whenever a request is such.
func refuse(status int, such func(*http.Request) bool) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		refused := such(r)
		if refused {
			w.WriteHeader(status)
		}
		return refused
	}
}

func lacks(token string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Header.Get("Authorization") != token }
}

func firstOfItsKind() func(*http.Request) bool {
	var seen sync.Map
	return func(r *http.Request) bool {
		_, before := seen.LoadOrStore(r.Method+r.URL.Path, true)
		return !before
	}
}

func TestASoundArchivePassesHoweverItAnswers(t *testing.T) {
	for name, change := range map[string]func(*soundArchive){
		"it answers for two paths at once": func(a *soundArchive) { a.atMost = 2 },
		"its door redirects with 302":      func(a *soundArchive) { a.redirect(302) },
		"its data server wants the token": func(a *soundArchive) {
			a.redirect(307)
			a.atPool = refuse(401, lacks("Bearer secret"))
		},
		"its data server takes a signed address and no token": func(a *soundArchive) {
			a.redirect(307)
			a.atPool = refuse(400, lacks(""))
		},
		"it is busy at first":     func(a *soundArchive) { a.door = refuse(503, firstOfItsKind()) },
		"it asks us to slow down": func(a *soundArchive) { a.door = refuse(429, firstOfItsKind()) },
		"it hangs up at first": func(a *soundArchive) {
			first := firstOfItsKind()
			a.door = func(_ http.ResponseWriter, r *http.Request) bool {
				if first(r) {
					panic(http.ErrAbortHandler)
				}
				return false
			}
		},
		"it sends files in chunks": func(a *soundArchive) {
			a.door = func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodGet {
					w.(http.Flusher).Flush()
				}
				return false
			}
		},
		"its token is renewed during the check": func(a *soundArchive) {
			a.door = refuse(401, func(r *http.Request) bool {
				token, _ := os.ReadFile(a.config.Credential)
				if r.Method == http.MethodPost {
					os.WriteFile(a.config.Credential, []byte("renewed"), 0o600)
				}
				return lacks("Bearer " + strings.TrimSpace(string(token)))(r)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newSoundArchive(t)
			change(a)
			expect(t, a.check(t), "")
		})
	}
}

func TestAnArchiveThatNeverAnswersFailsTheCheck(t *testing.T) {
	for want, status := range map[string]int{"503": 503, "redirects": 307} {
		a := newSoundArchive(t)
		a.door = func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Retry-After", "3600")
			http.Redirect(w, r, r.URL.Path, status)
			return true
		}
		expect(t, a.check(t), want)
	}
}

func (a *soundArchive) check(t *testing.T) error {
	archive, err := OpenArchive(a.config)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	return archive.Check(t.Context(), a.files, func(ctx context.Context, r ReadBack) error {
		return r.Do(ctx, iotest.HalfReader)
	})
}
