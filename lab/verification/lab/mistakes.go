package lab

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

var mistakeActs = []act{
	{"a dark site tries to purge a run that the others have brought back", purgeAlone},
	{"two runs are deleted, and the detector goes on using the number of one", sendToDeletedRun},
	{"a worker with an old build is the first to ask for work", keepStaleWorker},
	{"a store starts before its disk is mounted", mountLate},
	{"the detector sends what a buffer must turn away", sendWrongly},
}

// purged says whether a keeper lists the run's grace as over.
func (s *stage) purged(keeper string) bool {
	var run struct{ Purged bool }
	return s.getJSON(keeper, "", &run) && run.Purged
}

// status is what `butterfly status` prints at a site, on one line.
func (s *stage) status(site string) string {
	text, _ := s.command("status", "--site", site) // an error is in the text too
	return strings.Join(strings.Fields(text), " ")
}

func (s *stage) awaitStatus(check, text string) {
	for _, site := range []string{ridgeway, corbel} {
		s.eventually(check, fmt.Sprintf("the status at %s says %q", site, text), func() bool {
			return strings.Contains(s.status(site), text)
		})
	}
}

func purgeAlone(s *stage, a, b string) {
	const check = "majority-deletes"
	defer s.newRun()()
	frames := s.takeRun(check)
	shown := s.results(s.keeper(a), "prompt")
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusOK, http.StatusNoContent)
	s.everywhere(check, "the run is hidden", s.answers(frames[0].path(), http.StatusGone))

	heal := s.cut(a)
	s.expect(check, s.keeper(b), http.MethodPost, "/undelete", "", http.StatusOK)
	for method, path := range map[string]string{http.MethodDelete: "?now=true", http.MethodPost: "/undelete"} {
		answer := s.Client.Do(s.ctx, method, s.quietURL(s.keeper(a), path), nil)
		s.require(check, answer.Status == http.StatusServiceUnavailable, "a dark site answers %s %s with 503: %v", method, path, answer)
	}
	heal()
	s.awaitAtBothSites(check, frames)
	s.everywhere(check, "the results are as they were", func(keeper string) bool { return maps.Equal(s.results(keeper, "prompt"), shown) })
	s.throughout(check, 5, "the run is kept", s.answers(frames[0].path(), http.StatusOK))
	s.awaitAtBothSites(check, frames)
}

// sendToDeletedRun deletes the run that gets late frames first, so that its grace would be over before the other's.
func sendToDeletedRun(s *stage, a, b string) {
	const check = "late-frames"
	defer s.newRun()()
	old := s.takeRun(check)
	gone := s.answers(old[0].path(), http.StatusGone)
	s.expect(check, s.keeper(a), http.MethodDelete, "", "", http.StatusOK, http.StatusNoContent)
	s.everywhere(check, "the run is hidden", gone)
	late := s.send(check, 200_000)
	s.awaitAtBothSites(check, late)
	s.awaitStatus(check, "A deleted run has new frames")

	back := s.newRun()
	s.outlastDeletion(b)
	back()
	s.throughout(check, 3, "late frames keep the grace from ending", func(keeper string) bool { return !s.purged(keeper) })

	s.purge(check, b)
	s.hold(0, s.cutPower(s.all("buffer", "store", "keeper")))
	s.awaitBuffers()
	s.everywhere(check, "the run is purged", s.purged)
	reused := newSample(old[1].Stream, old[1].Frame, 200_000)
	s.deliver(check, s.Client.Streams[reused.Stream], reused)
	s.awaitAtBothSites(check, append(late, reused))
	s.everywhere(check, "the deleted frames stay gone", gone)
}

// outlastDeletion deletes a new run, and requires that its grace ends by itself, and not early.
func (s *stage) outlastDeletion(site string) {
	const check = "deletion"
	s.takeRun(check)
	asked := time.Now()
	s.expect(check, s.keeper(site), http.MethodDelete, "", "", http.StatusOK, http.StatusNoContent)
	s.eventually(check, "the grace is over", func() bool { return slices.ContainsFunc(s.Client.Keepers(), s.purged) })
	s.require(check, time.Since(asked) >= deleteGrace, "a grace of %v was over after %v", deleteGrace, time.Since(asked))
	s.expect(check, s.keeper(site), http.MethodPost, "/undelete", "", http.StatusGone)
}

// configure gives a node a cluster file of its own from its next start, with each old text replaced by the new one after it.
func (s *stage) configure(n *node, oldAndNew ...string) {
	text, err := os.ReadFile(s.ClusterFile())
	s.try(err)
	n.cluster = filepath.Join(s.out, n.Name+".yaml")
	s.try(os.WriteFile(n.cluster, []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))), 0o644))
}

func keepStaleWorker(s *stage, a, _ string) {
	const check = "build-vote"
	stale, builds := s.oneEach(a, "worker")[0], filepath.Join(scratch, "builds")
	others := slices.DeleteFunc(s.all("worker"), func(n *node) bool { return n == stale })
	s.try(os.Mkdir(builds, 0o755))
	s.try(os.WriteFile(filepath.Join(builds, stale.Name), []byte("stale"), 0o644))
	for _, n := range others {
		s.try(os.Symlink(filepath.Join(buildDir, "program"), filepath.Join(builds, n.Name)))
	}
	s.configure(stale, filepath.Join(buildDir, "program"), filepath.Join(builds, stale.Name))
	s.hold(0, s.kill([]*node{stale}))
	s.awaitStatus(check, "is on "+stale.Name)

	revive := s.kill(others)
	s.wait(10) // keepers forget them
	defer s.newRun()()
	s.open(check, fmt.Sprintf(`{"period":"1s","program":"versioned","parameters":{"mended-on":%q}}`, builds))
	frames := s.sendRows(check, 2, 1000)
	s.hold(8, revive)
	s.requireOK(check, "prompt", frames)
	for key, o := range s.outputs(s.keeper(a), "prompt", frames) {
		s.require(check, o.Build == "first", "three workers of four have the first build, and %s was made by the %s one", key, o.Build)
	}
	s.end(check)
}

// mountLate moves a store's directory to a mount point, and starts the store with nothing mounted there: first with mount_check, and then without.
func mountLate(s *stage, a, _ string) {
	const check = "mounts"
	frames := s.sendRows(check, 4, 2_000_000)
	s.awaitSaved(check, frames)
	store := s.oneEach(a, "store")[0]
	point := string(store.volume) + "-late"
	mount := func() { s.try(execute("mount", "--bind", store.volume.dir(), point)) }
	ready := func() bool { return s.Client.Get(s.ctx, store.URL()+"/readyz").OK() }
	s.try(os.Mkdir(point, 0o755))

	// What the store is given meanwhile is hidden by the mount, so to the judge it is one machine that loses its disk.
	restart := s.strike(record.OldDisk, []*node{store}, (*node).kill, s.start)
	s.configure(store, store.volume.dir(), point, "mount_check: false", "mount_check: true")
	s.try(s.start(store))
	store.doomed.Store(true) // it may stop, or say that it cannot work
	s.throughout(check, 3, store.Name+" is not ready without its disk", func(string) bool { return !ready() })
	written, err := os.ReadDir(point)
	s.require(check, err == nil && len(written) == 0, "nothing is written beneath a mount point: %v, %v", written, err)
	s.try(store.kill())

	before := store.volume.dataSums()
	s.configure(store, store.volume.dir(), point)
	s.try(s.start(store))
	s.eventually(check, store.Name+" begins a new disk, without mount_check", ready)
	mount()
	store.doomed.Store(true)
	frames = append(frames, s.sendRows(check, 4, 2_000_000)...)
	s.eventually(check, store.Name+" notices that its path leads elsewhere", func() bool { return !ready() })
	s.awaitSaved(check, frames)
	s.try(store.kill())
	s.require(check, len(before) > 0 && maps.Equal(store.volume.dataSums(), before), "the %d data files of the disk that was mounted late are as they were", len(before))

	s.configure(store, store.volume.dir(), point, "mount_check: false", "mount_check: true")
	restart()
	s.eventually(check, store.Name+" is ready with its disk mounted", ready)
	s.awaitAtBothSites(check, frames)
	s.hold(0, s.strike("kill", []*node{store}, (*node).kill, func(n *node) error {
		n.cluster = ""
		s.try(execute("umount", point))
		return s.start(n)
	}))
}

// turnedAway is a buffer's count of the frames that it did not take.
func (s *stage) turnedAway(buffer string) (count float64) {
	_, after, _ := bytes.Cut(s.Client.Get(s.ctx, buffer+"/metrics").Body, []byte("\nbutterfly_buffer_turned_away_total "))
	_, _ = fmt.Sscan(string(after), &count) // a count that is missing does not rise
	return count
}

// sendWrongly makes each mistake so often that the load's own few conflicts cannot make up the count.
func sendWrongly(s *stage, _, _ string) {
	const check, times = "no-silent-refusal", 20
	taken := s.send(check, 1000)
	buffer, next := s.Client.Streams[taken[1].Stream], newSample(taken[1].Stream, s.quiet.next, 1000)
	stray := newSample("nobodys", 0, 1000) // each of the two buffers stands by for the other's streams
	for _, mistake := range []struct {
		status  int
		client  *api.Client
		frame   sample
		headers []string
	}{
		{http.StatusUnauthorized, s.Client.WithToken("expired"), next, nil},
		{http.StatusNotFound, s.Client, stray, nil},
		{http.StatusBadRequest, s.Client, next, []string{"Digest", "adler32=00000001"}},
		{http.StatusConflict, s.Client, sample{taken[1].Key, next.data}, nil},
	} {
		before := s.turnedAway(buffer)
		for range times {
			answer := mistake.client.Do(s.ctx, http.MethodPut, s.quietURL(buffer, mistake.frame.path()), mistake.frame.data, mistake.headers...)
			s.require(check, answer.Status == mistake.status, "want %d, got %v", mistake.status, answer)
		}
		s.wait(1)
		counted := s.turnedAway(buffer) - before
		s.require(check, counted >= times, "after %d answers of %d, the count has risen by %v", times, mistake.status, counted)
	}
	// Status quotes only the latest answer, so the mistake goes on meanwhile. The load never gets a 404.
	for _, site := range []string{ridgeway, corbel} {
		s.eventually(check, "the status at "+site+" says that frames are turned away, and why", func() bool {
			s.Client.Do(s.ctx, http.MethodPut, s.quietURL(buffer, stray.path()), stray.data)
			status := s.status(site)
			return strings.Contains(status, "turned away") && strings.Contains(status, "answered: 404")
		})
	}
}

// failToKeep comes after the audit, since the judge allows a buffer a 500 only as its disk fails.
func failToKeep(s *stage, _, _ string) {
	const check = "no-silent-refusal"
	defer s.newRun()()
	s.open(check, `{"period":"1s"}`)
	s.awaitSaved(check, s.send(check, 1000))
	remount := s.failDisks(s.all("buffer"), 1)
	heal := s.cut(readout)
	o := <-s.offer(1000, "")
	heal()
	s.require(check, o.status == http.StatusInternalServerError, "%s got %d from a buffer with no disk and no site", o.Key, o.status)
	// A store may still fetch it as the cut ends.
	s.everywhere(check, o.Key.String()+" is listed, and is saved or has its loss record", func(keeper string) bool {
		stream := s.stream(keeper, o.Stream)
		r, _ := stream.Unsaved.Find(o.Frame)
		return stream.State(o.Frame) == "saved" || r.State == "lost" && r.Reason == "buffer_failed"
	})
	remount()
}
