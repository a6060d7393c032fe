// Package archivetest stands in for a site's archive: WebDAV or S3 in memory, before a tape that a test controls.
package archivetest

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"hash/adler32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// An Archive is changed only within Do.
type Archive struct {
	cluster.Archive
	Files map[string]*File // by their paths below the URL
	// Before sees each request first, without the lock. It may wait, and may give a status to answer with.
	Before func(*http.Request) int
	// Placed is told of each file that gets its name.
	Placed func(path string, f *File)
	// Busy keeps the tape from bringing anything.
	Busy bool
	// SmallDisk has a bundle leave the disk as soon as it has been read, unless a request pins it.
	SmallDisk bool

	mu       sync.Mutex
	requests map[string]map[string]string // each path's state, by request
}

// A File keeps the checksum that it came with, whatever becomes of its Data.
type File struct {
	Data            []byte
	Locality, Error string
	// Mishaps is how many more attempts to read it from tape fail.
	Mishaps   int
	adler     uint32
	etag      string // set once it has rotted
	restoring bool
}

// Spoil changes a bit of every block.
func (f *File) Spoil() {
	f.Data = slices.Clone(f.Data)
	for i := 0; i < len(f.Data); i += 512 {
		f.Data[i] ^= 1
	}
}

// Start serves an empty archive until the test ends.
func Start(t testing.TB, tape bool) *Archive {
	a := &Archive{Files: map[string]*File{}, requests: map[string]map[string]string{}}
	server := httptest.NewTLSServer(a)
	t.Cleanup(server.Close)
	a.Archive = cluster.Archive{URL: server.URL, CA: filepath.Join(t.TempDir(), "ca"), DiskOnly: !tape}
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := os.WriteFile(a.CA, ca, 0o600); err != nil {
		t.Fatal(err)
	}
	return a
}

// Do reads or changes the archive.
func (a *Archive) Do(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

// Glob lists the files that match a pattern, and are not LOST.
func (a *Archive) Glob(pattern string) (paths []string) {
	a.Do(func() {
		paths = slices.DeleteFunc(slices.Sorted(maps.Keys(a.Files)), func(p string) bool {
			matches, _ := path.Match(pattern, p)
			return !matches || a.Files[p].Locality == "LOST"
		})
	})
	return paths
}

// Pins counts the files of requests that are neither released nor cancelled.
func (a *Archive) Pins() (n int) {
	a.Do(func() {
		for _, states := range a.requests {
			n += len(states)
		}
	})
	return n
}

func (a *Archive) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	var before func(*http.Request) int
	if a.Do(func() { before = a.Before }); before != nil {
		if status := before(r); status != 0 {
			w.WriteHeader(status)
			return
		}
	}
	answer := httptest.NewRecorder()
	a.Do(func() {
		switch name := r.URL.Path[1:]; {
		case strings.HasPrefix(name, ".well-known/"):
			fmt.Fprintf(answer, `{"endpoints": [{"uri": "https://%s/api", "version": "v1"}]}`, r.Host)
		case strings.HasPrefix(name, "api/"):
			_ = json.NewEncoder(answer).Encode(a.tape(r.Method, strings.Split(name, "/")[1:], body))
		default:
			a.serveFile(answer, r, name, body)
		}
	})
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes())
}

func (a *Archive) serveFile(w http.ResponseWriter, r *http.Request, name string, body []byte) {
	switch f := a.Files[name]; {
	case r.Method == "MKCOL":
	case r.Method == http.MethodPut:
		a.Files[name] = &File{Data: body, Locality: "DISK_AND_TAPE", adler: adler32.Checksum(body)}
	case f == nil:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodDelete:
		delete(a.Files, name)
	case a.S3Region != "":
		a.serveObject(w, r, f)
	case r.Method == "MOVE":
		to := strings.SplitN(r.Header.Get("Destination"), "/", 4)[3]
		delete(a.Files, name)
		if a.Files[to] = f; a.Placed != nil {
			a.Placed(to, f)
		}
	case r.Method == http.MethodGet && !strings.HasPrefix(f.Locality, "DISK"):
		w.WriteHeader(http.StatusForbidden)
	default:
		w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", f.adler))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.Data))
		if r.Method == http.MethodGet {
			a.dropFromDisk("/" + name)
		}
	}
}

func (a *Archive) dropFromDisk(path string) {
	for _, states := range a.requests {
		if states[path] != "" {
			return
		}
	}
	if f := a.Files[path[1:]]; a.SmallDisk && f != nil && f.Locality == "DISK_AND_TAPE" &&
		strings.HasSuffix(path, ".tar") {
		f.Locality = "TAPE"
	}
}

type entry = map[string]string

func (a *Archive) tape(method string, words []string, body []byte) any {
	var asked struct {
		Paths []string
		Files []entry
	}
	_ = json.Unmarshal(body, &asked) // a GET has none
	switch {
	case words[0] == "archiveinfo":
		return a.locate(asked.Paths)
	case len(words) == 1:
		id := fmt.Sprint(len(a.requests))
		a.requests[id] = entry{}
		for _, f := range asked.Files {
			a.requests[id][f["path"]] = "STARTED"
		}
		return entry{"requestId": id}
	case method == http.MethodGet:
		return map[string]any{"files": a.work(a.requests[words[1]])}
	}
	for _, p := range asked.Paths {
		delete(a.requests[words[1]], p)
		a.dropFromDisk(p)
	}
	return nil
}

func (a *Archive) locate(paths []string) (answer []entry) {
	for _, p := range paths {
		if f := a.Files[p[1:]]; f != nil {
			answer = append(answer, entry{"path": p, "locality": f.Locality, "error": f.Error})
		} else {
			answer = append(answer, entry{"path": p, "error": "no such file"})
		}
	}
	return answer
}

// work has the tape bring a request's files, when somebody asks how far it has come.
func (a *Archive) work(states entry) (answer []entry) {
	for p, state := range states {
		switch f := a.Files[p[1:]]; {
		case state != "STARTED" || a.Busy:
		case f == nil || f.Locality == "LOST":
			states[p] = "FAILED"
		case f.Mishaps > 0:
			states[p], f.Error, f.Mishaps = "FAILED", "the tape could not be mounted", f.Mishaps-1
		default:
			states[p], f.Error, f.Locality = "COMPLETED", "", "DISK_AND_TAPE"
		}
		answer = append(answer, entry{"path": p, "state": states[p]})
	}
	return answer
}
