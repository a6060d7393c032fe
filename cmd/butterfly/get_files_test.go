package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// taskGetter gives a function that fetches a task which has the given empty files, and lists what is then on disk.
func taskGetter(t *testing.T, file string) (*getter, func(files ...string) string) {
	var has atomic.Pointer[[]string]
	s, _ := sessionWith(t, func(w http.ResponseWriter, r *http.Request) {
		files, listed := *has.Load(), []client.OutputFile{}
		w.Header().Set("Butterfly-Checksum", frame.Key{Pass: "p"}.Hasher().Sum().String())
		w.Header().Set("Butterfly-Files", fmt.Sprint(len(files)))
		for _, name := range files {
			listed = append(listed, client.OutputFile{Name: name})
		}
		if strings.HasSuffix(r.URL.Path, "/files/0") {
			_ = json.NewEncoder(w).Encode(listed)
		} else if strings.Contains(r.URL.Path, "/files/") && !slices.Contains(files, path.Base(r.URL.Path)) {
			http.NotFound(w, r)
		}
	})
	g := &getter{session: s, dir: t.TempDir(), file: file}
	return g, func(files ...string) (found string) {
		has.Store(&files)
		if err := g.getFrom(t.Context(), client.Name{Run: 1, Pass: "p", Stream: "s000"}, ""); err != nil {
			t.Fatal(err)
		}
		paths, _ := filepath.Glob(g.dir + "/*/*")
		for _, each := range paths {
			found += filepath.Base(each)
		}
		return found
	}
}

// Bug 2214.
func TestATasksFilesReplaceAnotherAttempts(t *testing.T) {
	_, get := taskGetter(t, "")
	if got := []string{get("a", "b"), get("b", "c"), get()}; !slices.Equal(got, []string{"ab", "bc", ""}) {
		t.Errorf("the directory had %q", got)
	}
}

// Bug 1753.
func TestATaskWithoutTheFileStopsNoOther(t *testing.T) {
	g, get := taskGetter(t, "a")
	if got := get("b"); got != "" || g.checkFile(false) == nil {
		t.Errorf("a file that no task has gave %q, or no error", got)
	}
	if got := get("a", "b"); got != "a" || g.checkFile(false) != nil || g.checkFile(true) == nil {
		t.Errorf("a file that one task has gave %q, and %v", got, g.checkFile(false))
	}
}

// Bug 3943.
func TestAnOutputThatIsLostDuringAGetStopsNoOther(t *testing.T) {
	s, _ := sessionWith(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	g := &getter{session: s, dir: t.TempDir()}
	if err := g.getOneOfAll(t.Context(), client.Name{Run: 1, Pass: "p", Stream: "s000"}, ""); err != nil {
		t.Fatalf("the get stops: %v", err)
	}
	if lack := g.lack.Load(); lack == nil || !errors.Is(*lack, client.ErrIncomplete) {
		t.Error("the get does not end as unfinished")
	}
}
