package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/adler32"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

const evictionCheck = "eviction"

var evictionActs = []act{
	{"runs are to be evicted while one site's archive is flawed", evictBesideFlaws},
	{"power fails while runs are evicted, and a site is then destroyed with its archive", loseSiteAndArchive},
}

// A flaw is what an archive does to the bundles that it is given.
type flaw string

const (
	flawless flaw = ""
	forgets  flaw = "forgets its bundles"
	rots     flaw = "lets its bundles rot under their checksums"
)

// A siteArchive stands in for a WebDAV server that a site writes to.
type siteArchive struct {
	mu    sync.Mutex
	files map[string]archived
	flaw  flaw
}

func (a *siteArchive) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	switch file, found := a.carryOut(r, body); {
	case !found:
		http.NotFound(w, r)
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", file.adler32))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file.data))
	default:
		w.WriteHeader(http.StatusCreated)
	}
}

func (a *siteArchive) carryOut(r *http.Request, body []byte) (file archived, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.Method == http.MethodPut || r.Method == "MKCOL" {
		a.files[r.URL.Path] = archived{data: body, adler32: adler32.Checksum(body)}
	}
	file, found = a.files[r.URL.Path]
	if r.Method == http.MethodDelete || r.Method == "MOVE" {
		delete(a.files, r.URL.Path)
	}
	if to, err := url.Parse(r.Header.Get("Destination")); r.Method == "MOVE" && found && err == nil {
		a.place(to.Path, file)
	}
	return file, found
}

func (a *siteArchive) place(path string, file archived) {
	switch isBundle := strings.HasSuffix(path, ".tar"); {
	case isBundle && a.flaw == forgets:
		return
	case isBundle && a.flaw == rots:
		file.data = slices.Clone(file.data)
		file.data[len(file.data)/4] ^= 1
	}
	a.files[path] = file
}

func (a *siteArchive) change(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	do()
}

// has looks for a frame's very bytes in the bundles.
func (a *siteArchive) has(f sample) bool {
	a.mu.Lock()
	files := maps.Clone(a.files)
	a.mu.Unlock()
	for path, file := range files {
		if strings.HasSuffix(path, ".tar") && bytes.Contains(file.data, f.data) {
			return true
		}
	}
	return false
}

// retain has both sites evict all that they can. The load's run is pinned, so its audit shows that a pin holds.
func (s *stage) retain() {
	if s.archives != nil {
		return
	}
	s.archives = map[string]*siteArchive{}
	s.settings += "retention:\n  evict_above: 0\n  archives:\n"
	for _, site := range []string{ridgeway, corbel} {
		s.archives[site] = &siteArchive{files: map[string]archived{}}
		keys, err := serveArchive(s.archives[site], site)
		s.try(err)
		s.settings += fmt.Sprintf("    %s: {%s, disk_only: true}\n", site, keys)
	}
	var runs []struct{ Run int64 }
	s.try(json.Unmarshal(s.Client.Get(s.ctx, s.keeper(ridgeway)+"/v1/runs").Body, &runs))
	for _, r := range runs {
		s.requireExit(evictionCheck, []string{"run", "pin", fmt.Sprint(r.Run)}, 0)
	}
	s.apply(ridgeway, 0)
	s.awaitMap("evict_above")
}

// awaitEvicted requires that a site comes to serve none of the frames, and never lacks one that its archive lacks too.
func (s *stage) awaitEvicted(site string, frames []sample) {
	left := slices.Clone(frames)
	s.eventually(evictionCheck, fmt.Sprintf("%s has evicted run %d", site, s.quiet.number), func() bool {
		left = slices.DeleteFunc(left, func(f sample) bool {
			gone := s.answers(f.path()+"?local=true", http.StatusNotFound, http.StatusConflict)(s.keeper(site))
			if gone {
				s.require(evictionCheck, s.archives[site].has(f), "%s's archive has %s, which is evicted", site, f.Key)
			}
			return gone
		})
		return len(left) == 0
	})
}

// recall first requires that the evicted frames are still saved, and have their outputs.
func (s *stage) recall(frames []sample) {
	s.everywhere(evictionCheck, "the evicted frames are saved", func(keeper string) bool {
		unsaved := func(f sample) bool { return s.stream(keeper, f.Stream).State(f.Frame) != "saved" }
		return !slices.ContainsFunc(frames, unsaved)
	})
	s.requireOK(evictionCheck, "prompt", frames)
	s.requireExit(evictionCheck, []string{"run", "recall", fmt.Sprint(s.quiet.number)}, 0)
	s.awaitAtBothSites(evictionCheck, frames)
}

// takeForEviction ends its run only once both sites have the frames, since they may be gone just after.
func (s *stage) takeForEviction() []sample {
	s.retain()
	s.newRun()
	s.open(evictionCheck, `{"period":"1s"}`)
	frames := s.sendRows(evictionCheck, 4, 200_000)
	s.awaitSaved(evictionCheck, frames)
	s.requireOK(evictionCheck, "prompt", frames)
	s.end(evictionCheck)
	return frames
}

func evictBesideFlaws(s *stage, a, b string) {
	defer s.newRun()()
	s.retain()
	flawed := s.archives[a]
	for _, flaw := range []flaw{forgets, rots} {
		flawed.change(func() { flawed.flaw = flaw })
		frames := s.takeForEviction()
		s.awaitEvicted(b, frames)
		for range 8 {
			s.require(evictionCheck, s.servesAll(a, frames), "%s keeps its frames while its archive %s", a, flaw)
			s.wait(1)
		}
		flawed.change(func() { flawed.flaw = flawless })
		s.awaitEvicted(a, frames)
		s.recall(frames)
	}
}

func loseSiteAndArchive(s *stage, a, b string) {
	defer s.newRun()()
	var frames []sample
	for _, role := range []string{"keeper", "store"} {
		frames = s.takeForEviction()
		s.eventually(evictionCheck, b+" has begun to archive", func() bool {
			return slices.ContainsFunc(frames, s.archives[b].has)
		})
		s.hold(1, s.cutPower(s.at(b, role)))
		s.awaitWhole(evictionCheck, "after the power cut")
		s.awaitEvicted(a, frames)
		s.awaitEvicted(b, frames)
	}
	rebuild := s.wipe(s.at(a, "store"))
	s.archives[a].change(func() { clear(s.archives[a].files) })
	rebuild()
	s.awaitWhole(evictionCheck, "after the site's loss")
	s.recall(frames)
}
