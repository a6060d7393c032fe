package e2e

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A siteArchive is a real XRootD server behind a door that can be shut. The door also stands in for the Tape REST API.
type siteArchive struct {
	cluster.Archive
	files string
	shut  atomic.Bool
	// migrated says that files are on tape, and only there until they are staged.
	migrated atomic.Bool
	staged   sync.Map // when each path comes online
	// drops says that a staged file leaves the disk again once it is released.
	drops atomic.Bool
}

func (u user) startSiteArchive(tape bool) *siteArchive {
	host, data := archivist{gridUser: gridUser{user: u}}.startXRootD()
	a := &siteArchive{files: data + "/raw"}
	mux, server := a.tapeAPI(), xrootdDoor(host)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if a.shut.Load() || r.Method == http.MethodGet && a.locality(r.URL.Path) == "TAPE" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		server.ServeHTTP(w, r)
	})
	door := httptest.NewTLSServer(mux)
	u.t.Cleanup(door.Close)
	a.Archive = cluster.Archive{URL: door.URL + "/raw", CA: filepath.Join(u.t.TempDir(), "ca"), DiskOnly: !tape}
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: door.Certificate().Raw})
	must(0, os.WriteFile(a.CA, ca, 0o600))
	return a
}

func (a *siteArchive) locality(path string) string {
	if !a.migrated.Load() {
		return "DISK"
	}
	if at, asked := a.staged.Load(path); asked && time.Now().After(at.(time.Time)) {
		return "DISK_AND_TAPE"
	}
	return "TAPE"
}

func (a *siteArchive) tapeAPI() *http.ServeMux {
	type request struct {
		Paths []string
		Files []struct{ Path string }
	}
	var requests sync.Map
	mux := http.NewServeMux()
	mux.HandleFunc("GET /.well-known/wlcg-tape-rest-api", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"endpoints": [{"uri": "https://%s/api", "version": "v1"}]}`, r.Host)
	})
	mux.HandleFunc("POST /api/{verb}", func(w http.ResponseWriter, r *http.Request) {
		var asked request
		json.NewDecoder(r.Body).Decode(&asked)
		var answer []map[string]string
		for _, path := range asked.Paths {
			answer = append(answer, map[string]string{"path": path, "locality": a.locality(path)})
		}
		if r.PathValue("verb") == "archiveinfo" {
			json.NewEncoder(w).Encode(answer)
			return
		}
		for _, f := range asked.Files {
			a.staged.Store(f.Path, time.Now().Add(1500*time.Millisecond))
		}
		id := fmt.Sprintf("%x", noise(8))
		requests.Store(id, asked)
		w.WriteHeader(http.StatusCreated)
		fmt.Fprintf(w, `{"requestId": %q}`, id)
	})
	mux.HandleFunc("POST /api/release/{id}", func(_ http.ResponseWriter, r *http.Request) {
		var asked request
		json.NewDecoder(r.Body).Decode(&asked)
		for _, path := range asked.Paths {
			if a.drops.Load() {
				a.staged.Delete(path)
			}
		}
	})
	mux.HandleFunc("GET /api/stage/{id}", func(w http.ResponseWriter, r *http.Request) {
		asked, _ := requests.Load(r.PathValue("id"))
		var files []map[string]any
		for _, f := range asked.(request).Files {
			files = append(files, map[string]any{"path": f.Path, "onDisk": a.locality(f.Path) != "TAPE"})
		}
		json.NewEncoder(w).Encode(map[string]any{"files": files})
	})
	return mux
}

func (a *siteArchive) bundles(run int) []string {
	return must(filepath.Glob(fmt.Sprint(a.files, "/", run, "/*/*.tar")))
}

func (s *shift) retain(evictAbove float64, ridgeway, corbel *cluster.Archive) {
	s.apply(func(c *cluster.Config) {
		c.Retention.EvictAbove, c.Retention.Archives = evictAbove, map[string]*cluster.Archive{local.Ridgeway: ridgeway}
		if corbel != nil {
			c.Retention.Archives[local.Corbel] = corbel
		}
	})
}

func newRetainer(t *testing.T, stores int) *shift {
	need(t, "xrootd")
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = stores, stores
	shape.Tune = func(c *cluster.Config) { c.BundleSize = 2 * frameSize }
	return newOperator(t, shape)
}

// takeWhole takes and ends a run of four frames, and returns those of the first stream.
func (s *shift) takeWhole(run int) string {
	sent := s.take(run, 4)
	s.expect(0, fmt.Sprint("run end ", run, " --frames 4"))
	return string(sent)
}

func (s *shift) awaitRun(id uint64, what string, holds func(client.Run) bool) {
	s.t.Helper()
	until(s.t, func() error {
		if run, err := s.client.Run(s.t.Context(), id); err != nil || !holds(run) {
			status, _ := s.client.Status(s.t.Context())
			return fmt.Errorf("run %d is not %s: %+v, %+v, %v", id, what, run, status.Archives, err)
		}
		return nil
	})
}

// awaitEvicted waits until neither site has a frame of run 1.
func (s *shift) awaitEvicted() {
	s.t.Helper()
	for _, stream := range s.Config.Streams() {
		s.atBothSites(exitRefused, "get 1 "+stream+" 0", "run recall 1")
	}
}

func (s *shift) reads(line, want string) {
	s.t.Helper()
	if s.expect(0, line) != want {
		s.t.Errorf("`%s` gives other bytes", line)
	}
}

func TestARunIsArchivedEvictedAndRecalled(t *testing.T) {
	s := newRetainer(t, 2)
	tape := s.startSiteArchive(true)
	disk := s.startSiteArchive(false).Archive
	disk.URL = strings.TrimSuffix(disk.URL, "/raw") + "/halcyon/raw"
	sent := s.takeWhole(1)
	s.expect(0, "run pin 1")
	s.atBothSites(0, "wait 1")
	s.eventually(0, "verify 1")
	listed, bundles := must(s.client.Frames(t.Context(), 1, "s000")), must(s.client.Bundles(t.Context(), 1))
	s.retain(0, &tape.Archive, &disk)
	s.takeWhole(2)
	s.eventually(0, "run list", "1 settled, archived, pinned", "2 settled, evicted at corbel")
	s.eventually(0, "status --json", "is not on tape")
	for _, b := range bundles {
		if adlerOf(must(os.ReadFile(tape.files+"/"+b.ArchivePath))) != b.Adler32 {
			t.Errorf("%s is not as listed", b.ArchivePath)
		}
	}

	tape.migrated.Store(true)
	s.expect(0, "run unpin 1")
	s.awaitEvicted()
	s.atBothSites(0, "gaps 1", "all 8 frames are saved")
	s.expect(0, "verify 1", "8 frames are archived at corbel", "8 frames are archived at ridgeway", "8 outputs")
	s.reads("get 1 s000 0-3 --pass prompt", sent)
	s.expect(0, "export 1 run.csv", "8 frames and 8 results")
	s.restart(cluster.Store, cluster.Keeper)
	s.eventually(0, "status", "Data is safe", "Both sites are up to date")

	s.expect(exitUsage, "run recall 1 --streams typo")
	s.expect(0, "run recall 1 --streams s000")
	s.reads("get 1 s000 0-3 --local --site ridgeway", sent)
	s.reads("get 1 s000 0-3 --local --site corbel", sent)
	if again := must(s.client.Frames(t.Context(), 1, "s000")); fmt.Sprint(again) != fmt.Sprint(listed) {
		t.Errorf("the frames were %v, and are now %v", listed, again)
	}
	s.expect(exitRefused, "get 1 s001 0", "run recall 1")
	s.expect(0, "reprocess 2 again")
	s.expect(0, "wait 2 --pass again", "8 results")
	s.eventually(exitRefused, "get 2 s000 0", "run recall 2")
}

func TestOnlyWhatAnArchiveIsProvenToHaveIsEvicted(t *testing.T) {
	s := newRetainer(t, 1)
	a := s.startSiteArchive(false)
	alias := a.Archive
	alias.URL = strings.Replace(a.URL, "/raw", "/%72aw", 1)
	s.retain(0, &a.Archive, nil)
	s.expect(0, "run start 1")
	s.expect(0, "run pin 1")
	sent := s.takeWhole(1)
	s.eventually(0, "run list", "archived at ridgeway")

	// One bundle is lost and one rots unnoticed, after they were copied. Then the archive shuts.
	files := a.bundles(1)
	whole, was := must(os.ReadFile(files[1])), must(os.Stat(files[1])).ModTime()
	must(0, os.Remove(files[0]))
	flip(files[1], frameSize)
	must(0, os.Chtimes(files[1], was, was))
	a.shut.Store(true)
	s.expect(0, "run unpin 1")
	s.eventually(0, "status --json", "evicting run 1", "403")
	s.reads("get 1 s000 0-3 --local --site ridgeway", sent)

	s.retain(0, &a.Archive, &alias)
	a.shut.Store(false)
	s.eventually(0, "status --json", "ridgeway's archive too")
	s.retain(0, &a.Archive, nil)
	s.eventually(exitNotFound, "get 1 s000 0 --local --site ridgeway")
	if len(a.bundles(1)) != len(files) || !bytes.Equal(must(os.ReadFile(files[1])), whole) {
		t.Fatal("frames were evicted that the archive lacks")
	}
	s.reads("get 1 s000 0-3 --local --site corbel", sent)
	s.expect(0, "verify 1")

	// The site with no archive loses its disk, so the other recalls the frames for it.
	s.destroy(s.Config.Select(local.Corbel, cluster.Store)...)
	s.start(s.Config.Select(local.Corbel, cluster.Store)...)
	if s.eventually(0, "get 1 s000 0-3 --local --site corbel") != sent {
		t.Error("other bytes have come back")
	}
	s.eventually(0, "verify 1", "8 frames are archived at ridgeway")
	s.awaitRun(1, "evicted again", func(r client.Run) bool { return r.Evicted[local.Ridgeway] == 8 })
	flip(files[1], frameSize)
	s.expect(exitUnfinished, "verify 1", "not safe in ridgeway's archive")
}

func TestAnEvictedFrameKeepsItsName(t *testing.T) {
	s := newRetainer(t, 1)
	archives := []*siteArchive{s.startSiteArchive(false), s.startSiteArchive(false)}
	s.retain(0, &archives[0].Archive, &archives[1].Archive)
	sent := s.takeWhole(1)
	s.awaitEvicted()
	buffer, o := s.Config.Select("", cluster.Buffer)[0], s.outsider()
	s.destroy(buffer)
	s.start(buffer)
	put := func(n int, data string, want int) {
		t.Helper()
		address := fmt.Sprint(s.Info().Streams["s000"], "/v1/runs/1/streams/s000/frames/", n)
		if status, answer := o.ask(http.MethodPut, address, []byte(data)); status != want {
			t.Fatalf("frame %d got %d, not %d: %s", n, status, want, answer)
		}
	}
	put(0, sent[:frameSize], http.StatusOK)
	put(0, "other bytes", http.StatusConflict)

	// Nobody can compare these now, so they are taken. Both contents must be kept.
	for _, shut := range []bool{true, false} {
		archives[0].shut.Store(shut)
		if archives[1].shut.Store(shut); shut {
			put(1, "other bytes", http.StatusCreated)
		}
	}
	s.atBothSites(exitUnfinished, "gaps 1", "conflict")
	for _, content := range []string{sent[frameSize:][:frameSize], "other bytes"} {
		s.atBothSites(0, fmt.Sprint("get 1 s000 1 --local --checksum ", frame.SumOf([]byte(content))))
	}
}

// Bugs 1586 and 1587.
func TestWhatAnArchiveHasLostNoLongerCountsAsArchived(t *testing.T) {
	s := newRetainer(t, 1)
	a, b := s.startSiteArchive(false), s.startSiteArchive(false)
	s.retain(0, &a.Archive, &b.Archive)
	s.takeWhole(1)
	s.awaitEvicted()
	files := a.bundles(1)
	must(0, os.Remove(files[0]))
	flip(files[3], frameSize)
	s.expect(exitUnfinished, "verify 1", "not safe in ridgeway's archive")
	s.eventually(0, "verify 1", "8 frames are archived at ridgeway", "8 frames are archived at corbel")

	mistyped := a.Archive
	mistyped.URL += "-typo"
	move := func(to *cluster.Archive) {
		s.edit(func(c *cluster.Config) { c.Retention.Archives = map[string]*cluster.Archive{local.Ridgeway: to} })
	}
	move(&mistyped)
	s.expect(exitRefused, s.applying(""), "--give-up ridgeway-archive")
	s.expect(0, s.applying("--give-up ridgeway-archive,corbel-archive"))
	s.eventually(0, "status --json", "its archive lacks")
	s.atBothSites(exitUnfinished, "gaps 1", "no: unknown")
	until(t, func() error {
		if said := s.expect(0, "status"); strings.Contains(said, "Data is safe") {
			return fmt.Errorf("no archive has the frames, but: %s", said)
		}
		return nil
	})
	move(&a.Archive)
	s.expect(0, s.applying(""))
	s.eventually(0, "verify 1", "8 frames are archived at ridgeway")
}

func TestOutputsAreBundledAndArchived(t *testing.T) {
	s := newRetainer(t, 2)
	a, o := s.startSiteArchive(false), s.outsider()
	s.Config.Retention.Outputs = []string{client.Prompt}
	s.retain(0, &a.Archive, nil)
	sent := s.take(1, 4)
	s.eventually(exitRefused, "bundles 1 --pass prompt", "not complete")
	s.expect(0, "run end 1 --frames 5 --force")
	listed := s.eventually(0, "bundles 1 --pass prompt --json --site ridgeway")
	s.eventually(0, "bundles 1 --pass prompt --json --site corbel", strings.TrimSpace(listed))
	bundles := decode[[]client.Bundle](t, listed)[0]
	if len(bundles) != 4 {
		t.Fatalf("the bundles are %v", bundles)
	}
	for _, b := range bundles {
		file := a.files + "/" + b.ArchivePath
		until(t, func() error { _, err := os.Stat(file); return err })
		data := must(os.ReadFile(file))
		o.serves(b.Path, data)
		read := must(bundle.NewReader(bytes.NewReader(data)))
		var outputs bytes.Buffer
		must(0, read.Each(&outputs, func(bundle.Member) error { return nil }))
		if b.Stream == "s000" && !bytes.Equal(outputs.Bytes(), sent[b.From*frameSize:][:2*frameSize]) {
			t.Errorf("%s has other bytes than the program made", b.Path)
		}
		if lacksLast := len(read.Index.Lost) == 1; lacksLast != (b.To == 5) {
			t.Errorf("%s lists %v as lost", b.Path, read.Index.Lost)
		}
		s.expect(exitUsage, "run restore 9 "+file, "no raw frames")
	}
}
