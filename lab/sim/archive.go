package sim

import (
	"bytes"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An archive is one site's WebDAV server. It is slow, has outages, loses answers, and spoils some of what it is sent
// while it remembers the right checksum. It refuses the detector's run, which must hold up no other.
type archive struct {
	world *world
	files map[string]*archivedFile
	shut  bool
}

type archivedFile struct {
	data   []byte
	adler  uint32
	frames map[frame.Key][]frame.Sum // those that can be read from it
}

func (w *world) openArchives() {
	for site := range Sites {
		a := &archive{world: w, files: map[string]*archivedFile{}}
		w.archives[site] = a
		every(3*time.Second, func() { a.shut = w.now() < w.calmAt && chance(0.15) })
	}
	every(3*time.Second, w.loseABundle)
}

// loseABundle takes from the first site's archive a bundle that it has evicted, and that the other's archive has.
func (w *world) loseABundle() {
	a := w.archives[0]
	for _, path := range slices.Sorted(maps.Keys(a.files)) {
		spare := len(a.files[path].frames) > 0 && a.errs(0.05)
		for key, sums := range a.files[path].frames {
			f := &sentFrame{key: key, sum: sums[0]}
			spare = spare && key.Pass == "" && len(sums) == 1 && w.onDisks(f) == [3]int{} && w.archives[1].has(f)
		}
		if spare {
			delete(a.files, path)
			w.figures.BundlesLost++
		}
	}
}

func (a *archive) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(about(40 * time.Millisecond))
	if r.Body != nil {
		defer r.Body.Close()
	}
	if a.shut {
		return nil, errors.New("the archive is down")
	}
	answer := httptest.NewRecorder()
	if a.serve(answer, r); a.errs(0.02) {
		return nil, io.EOF
	}
	response := answer.Result()
	response.Request = r
	return response, r.Context().Err()
}

func (a *archive) errs(share float64) bool { return a.world.now() < a.world.calmAt && chance(share) }

func (a *archive) serve(w http.ResponseWriter, r *http.Request) {
	switch file := a.files[r.URL.Path]; {
	case strings.HasPrefix(r.URL.Path, fmt.Sprint("/", run, "/")):
		w.WriteHeader(http.StatusForbidden)
	case r.Method == "MKCOL":
	case r.Method == http.MethodPut:
		// It keeps a part as it would the whole.
		data, _ := io.ReadAll(r.Body)
		a.files[r.URL.Path] = a.keep(data, !strings.Contains(r.URL.Path, "/passes/")) // outputs are not read back
	case file == nil:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == "MOVE":
		a.files[value(url.Parse(r.Header.Get("Destination"))).Path] = file
		delete(a.files, r.URL.Path)
	case r.Method == http.MethodDelete:
		delete(a.files, r.URL.Path)
	default:
		w.Header().Set("Digest", "adler32="+frame.FormatAdler(file.adler))
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file.data))
	}
}

func (a *archive) keep(data []byte, maySpoil bool) *archivedFile {
	file := &archivedFile{data: data, adler: adler32.Checksum(data), frames: map[frame.Key][]frame.Sum{}}
	if len(data) > 0 && maySpoil && a.errs(0.1) {
		data[rand.IntN(len(data))] ^= 1
		a.world.figures.Spoiled++
	}
	if read, err := bundle.NewReader(bytes.NewReader(data)); err == nil {
		_ = read.Each(io.Discard, func(m bundle.Member) error { // the rest is not in the archive
			key := frame.Key{Run: read.Index.Run.Number, Stream: read.Index.Stream, N: m.Frame}
			if read.Index.Pass != nil {
				key.Pass = read.Index.Pass.Name
			}
			file.frames[key] = append(file.frames[key], value(frame.ParseSum(m.Checksum+m.OutputChecksum)))
			return nil
		})
	}
	return file
}

func (a *archive) has(f *sentFrame) bool {
	if a == nil {
		return false
	}
	for path, file := range a.files {
		if strings.HasSuffix(path, ".tar") && slices.Contains(file.frames[f.key], f.sum) {
			return true
		}
	}
	return false
}

func (a *archive) hasBytes(sum frame.Sum) (found bool) {
	for path, file := range a.files {
		for _, sums := range file.frames {
			found = found || strings.HasSuffix(path, ".tar") && slices.Contains(sums, sum)
		}
	}
	return found
}
