package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/archivetest"
)

// A curator's sites have archives that the test controls. Each bundle has two frames.
type curator struct {
	*shift
	ridgeway, corbel *archivetest.Archive
	held             *atomic.Int32 // requests that hold keeps waiting
}

func newCurator(t *testing.T, shape local.Shape, tape bool, evictAbove float64) curator {
	c, tune := curator{ridgeway: archivetest.Start(t, tape), corbel: archivetest.Start(t, tape)}, shape.Tune
	shape.Tune = func(config *cluster.Config) {
		here, there := c.ridgeway.Archive, c.corbel.Archive
		config.BundleSize, config.Retention.EvictAbove = 2*frameSize, evictAbove
		config.Retention.Archives = map[string]*cluster.Archive{local.Ridgeway: &here, local.Corbel: &there}
		if tune != nil {
			tune(config)
		}
	}
	c.shift, c.held = newOperator(t, shape), new(atomic.Int32)
	return c
}

func (c curator) both(change func(*archivetest.Archive)) {
	for _, a := range []*archivetest.Archive{c.ridgeway, c.corbel} {
		a.Do(func() { change(a) })
	}
}

// hold has both archives keep one kind of request about the bundles of run 1's frames waiting, while `meanwhile`
// runs.
func (c curator) hold(method string, cause, meanwhile func()) {
	gate, waiting := make(chan struct{}), map[*archivetest.Archive]*atomic.Bool{c.ridgeway: {}, c.corbel: {}}
	defer close(gate)
	c.both(func(a *archivetest.Archive) {
		a.Before = func(r *http.Request) int {
			if r.Method == method && strings.HasPrefix(r.URL.Path, "/1/s") {
				c.held.Add(1)
				waiting[a].Store(true)
				defer c.held.Add(-1)
				select {
				case <-gate:
				case <-r.Context().Done():
				}
			}
			return 0
		}
	})
	cause()
	c.await("both sites ask", func() bool { return waiting[c.ridgeway].Load() && waiting[c.corbel].Load() })
	meanwhile()
}

func (c curator) await(what string, holds func() bool) {
	c.t.Helper()
	until(c.t, func() error {
		if holds() {
			return nil
		}
		return fmt.Errorf("it does not come about that %s", what)
	})
}

func (c curator) awaitArchived(run uint64, frames int) {
	c.t.Helper()
	c.awaitRun(run, "archived", func(r client.Run) bool {
		return r.Archived[local.Ridgeway] == frames && r.Archived[local.Corbel] == frames
	})
}

func (c curator) awaitAllEvicted(run uint64, frames int) {
	c.t.Helper()
	c.awaitRun(run, "evicted", func(r client.Run) bool {
		return r.Evicted[local.Ridgeway] == frames && r.Evicted[local.Corbel] == frames
	})
}

func (c curator) awaitFiles(a *archivetest.Archive, pattern string, count int) {
	c.t.Helper()
	c.await(fmt.Sprint(count, " files are ", pattern), func() bool { return len(a.Glob(pattern)) >= count })
}

func smallDisk(a *archivetest.Archive) { a.SmallDisk = true }

func lose(a *archivetest.Archive, pattern string) {
	for _, p := range a.Glob(pattern) {
		a.Do(func() { delete(a.Files, p) })
	}
}

// Bug 2301.
func TestKeepersOutliveThePurgeOfARunThatIsBeingCopied(t *testing.T) {
	shape := leanShape()
	for i := 2; i < 18; i++ {
		shape.Streams = append(shape.Streams, fmt.Sprintf("s%03d", i))
	}
	c := newCurator(t, shape, false, 0.99)
	take := func(run uint64) {
		c.expect(0, fmt.Sprint("run start ", run))
		for _, stream := range shape.Streams {
			must(0, c.client.Send(t.Context(), client.Name{Run: run, Stream: stream}, noise(100), 0))
		}
		c.eventually(0, fmt.Sprint("run end ", run, " --frames 1"))
	}
	c.hold(http.MethodPut, func() { take(1) }, func() {
		c.eventually(0, "run delete 1 --force --skip-archive-check")
		c.eventually(0, "run delete 1 --now")
		c.atBothSites(exitNotFound, "get 1 s017 0", "was deleted")
		take(2)
	})
	c.awaitArchived(2, 18)
}

// Bug 2212.
func TestARecallBringsNothingBackOfAPurgedRun(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0)
	c.takeWhole(1)
	c.takeWhole(2)
	c.awaitAllEvicted(2, 8)
	c.awaitEvicted()
	buffer := c.Config.Select("", cluster.Buffer)[0] // it would remember the frames for the deletion
	c.destroy(buffer)
	c.start(buffer)
	c.hold(http.MethodGet, func() { must(c.client.Recall(t.Context(), 1)) }, func() {
		c.eventually(0, "run delete 1 --skip-archive-check")
		c.eventually(0, "run delete 1 --now")
		c.await("the recall is given up", func() bool { return c.held.Load() == 0 })
	})
	c.expect(0, "run recall 2")
	if late := must(c.client.Run(t.Context(), 1)).Late; late > 0 {
		t.Errorf("%d frames of the purged run are back", late)
	}
}

// Bug 2007.
func TestNothingIsEvictedToAnArchiveThatWasReplacedMeanwhile(t *testing.T) {
	next := []*archivetest.Archive{archivetest.Start(t, false), archivetest.Start(t, false)}
	c := newCurator(t, leanShape(), false, 0.99)
	c.takeWhole(1)
	c.awaitArchived(1, 8)
	c.hold(http.MethodGet,
		func() { c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive) },
		func() { c.retain(0, &next[0].Archive, &next[1].Archive) })
	for _, a := range next {
		c.awaitFiles(a, "1/*/*.tar", 4)
	}
}

// Bug 2011.
func TestFramesOnASilentStoreAreNotCalledEvictedUnproven(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores = 2
	shape.Tune = func(c *cluster.Config) { c.BundleSize = 4 * frameSize }
	c := newCurator(t, shape, false, 0.99)
	c.take(1, 32)
	c.expect(0, "run end 1 --frames 32")
	c.expect(0, "wait 1")
	c.awaitArchived(1, 64)
	lose(c.ridgeway, "1/*/*.tar")
	store := c.Config.Select(local.Ridgeway, cluster.Store)[0]
	c.destroy(store)
	c.awaitRun(1, "short of a store", func(r client.Run) bool { return r.Owed[local.Ridgeway] > 0 })
	c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive)
	c.awaitRun(1, "examined", func(r client.Run) bool {
		return r.Evicted[local.Ridgeway] == 64 || r.Archived[local.Ridgeway] < 64
	})
	c.start(store)
	c.awaitAllEvicted(1, 64)
	if has := len(c.ridgeway.Glob("1/*/*.tar")); has != 16 {
		t.Errorf("the run is evicted, and the archive has %d of its 16 bundles", has)
	}
}

// Bugs 2009, 2019 and 2020.
func TestTheScrubReplacesAllThatIsLostAndSaysWhenItCannot(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.ScrubPeriod, c.Retention.Outputs = 4*time.Second, []string{client.Prompt} }
	c := newCurator(t, shape, true, 0)
	c.both(smallDisk)
	c.takeWhole(1)
	c.awaitAllEvicted(1, 8)
	for _, pattern := range []string{"1/*/*.tar", "1/passes/*/*/*.tar"} {
		c.awaitFiles(c.ridgeway, pattern, 4)
		lost := c.ridgeway.Glob(pattern)[0]
		c.ridgeway.Do(func() { c.ridgeway.Files[lost].Locality = "LOST" })
		c.awaitFiles(c.ridgeway, lost, 1)
	}
	c.awaitAllEvicted(1, 8)
	c.corbel.Do(func() { c.corbel.Before = func(*http.Request) int { return http.StatusForbidden } })
	c.eventually(0, "status", "Corbel's archiving is stuck", "403")
}

// Bug 2015. One tape spoils bundles as they come, and the other once they have left its disks.
func TestNothingIsEvictedToATapeThatSpoilsIt(t *testing.T) {
	c := newCurator(t, leanShape(), true, 0.99)
	spoil := func(path string, f *archivetest.File) {
		if strings.HasSuffix(path, ".tar") {
			f.Locality = "TAPE"
			f.Spoil()
		}
	}
	c.corbel.Do(func() { c.corbel.Placed = spoil })
	sent := c.takeWhole(1)
	c.awaitRun(1, "archived", func(r client.Run) bool { return r.Archived[local.Ridgeway] == 8 })
	c.ridgeway.Do(func() {
		c.ridgeway.Placed = spoil
		for path, f := range c.ridgeway.Files {
			spoil(path, f)
		}
	})
	c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive)
	c.awaitRun(1, "found spoiled", func(r client.Run) bool {
		if r.Evicted[local.Ridgeway]+r.Evicted[local.Corbel] > 0 {
			t.Fatalf("frames are evicted: %v", r.Evicted)
		}
		return r.Archived[local.Ridgeway]+r.Archived[local.Corbel] < 8
	})
	c.both(func(a *archivetest.Archive) { a.Placed, a.SmallDisk = nil, true })
	c.awaitAllEvicted(1, 8)
	c.expect(0, "run recall 1")
	c.reads("get 1 s000 0-3", sent)
}

// Bug 2225.
func TestNoRoomIsExpectedOfAStuckArchive(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0.99)
	c.takeWhole(1)
	c.awaitArchived(1, 8)
	c.ridgeway.Do(func() { c.ridgeway.Before = func(*http.Request) int { return http.StatusForbidden } })
	c.takeWhole(2)
	c.await("Ridgeway is stuck", func() bool {
		return slices.ContainsFunc(must(c.client.Status(t.Context())).Archives, func(a client.ArchiveStatus) bool {
			if a.Problem != "" && a.EvictableBytes > 0 {
				t.Errorf("%+v", a)
			}
			return a.Problem != ""
		})
	})
}

// Bugs 2008 and 2017.
func TestOnlyTheArchiveThatWasGivenTheFramesVouchesForThem(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0)
	sent := c.takeWhole(1)
	c.awaitEvicted()
	c.corbel.Do(func() { clear(c.corbel.Files) })
	c.takeWhole(2)
	c.awaitFiles(c.corbel, "1/*/*.tar", 4)
	c.awaitAllEvicted(1, 8)
	c.awaitEvicted()

	alias := strings.Replace(c.ridgeway.URL, "127.0.0.1:", "127.0.0.1:0", 1)
	c.edit(func(config *cluster.Config) { config.Retention.Archives[local.Corbel].URL = alias })
	c.expect(0, c.applying("--give-up corbel-archive"))
	if c.eventually(0, "get 1 s000 0-3 --local --site corbel") != sent {
		t.Error("other bytes have come back")
	}
}

// Bugs 2102 and 2224.
func TestARecallServesNoOtherBytesThanWereEvicted(t *testing.T) {
	c := newCurator(t, leanShape(), true, 0)
	c.both(smallDisk)
	sent := c.takeWhole(1)
	c.awaitEvicted()
	buffer, o := c.Config.Select("", cluster.Buffer)[0], c.outsider()
	c.destroy(buffer)
	c.start(buffer)
	c.both(func(a *archivetest.Archive) {
		a.Busy = true
		for _, f := range a.Files {
			f.Locality = "TAPE"
		}
	})
	resend := func(n int) {
		address := fmt.Sprint(c.Info().Streams["s000"], "/v1/runs/1/streams/s000/frames/", n)
		if status, answer := o.ask(http.MethodPut, address, []byte("other bytes")); status != http.StatusCreated {
			t.Fatalf("frame %d got %d: %s", n, status, answer)
		}
	}
	resend(1)
	c.await("the tape is asked", func() bool { return c.ridgeway.Pins() > 0 && c.corbel.Pins() > 0 })
	c.expect(exitUnfinished, "run recall 1 --streams s000 --timeout 2s")
	resend(2)
	c.expect(exitUnfinished, "run recall 1 --streams s000 --timeout 2s")
	for _, n := range []string{"1", "2"} {
		if got := c.pipe(nil, "get 1 s000 "+n+" --local"); got.code == 0 {
			t.Errorf("frame %s is on tape, and reads %.20q", n, got.out)
		}
	}
	c.both(func(a *archivetest.Archive) { a.Busy = false })
	c.atBothSites(exitUnfinished, "gaps 1", "conflict")
	if c.eventually(0, "get 1 s000 0-3") != sent {
		t.Error("other bytes have come back")
	}

	c.kill(append(c.Config.Select(local.Corbel, cluster.Store), buffer)...)
	address := c.Info().Sites[local.Ridgeway][0] + "/v1/runs/1/streams/s001/frames/0"
	if status, answer := o.ask(http.MethodGet, address, nil); status != http.StatusServiceUnavailable {
		t.Errorf("a site that is cut off answers %d: %s", status, answer)
	}
}

// Bugs 2220 and 2611.
func TestTheArchiveLearnsOfASilentStreamAndOfACorrectedEnd(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0)
	c.expect(0, "run start 1")
	c.send(1, "s000", 0, 2)
	c.expect(0, "run end 1 --frames 9 --force")
	c.awaitAllEvicted(1, 2)
	c.awaitFiles(c.ridgeway, "1/s001/*.tar", 1)
	c.expect(0, "run end 1 --frames 2 --force")
	c.awaitFiles(c.ridgeway, "1/*/*.000000-000001.*.tar", 2)
	line := "run restore 9"
	for _, p := range c.ridgeway.Glob("1/*/*.tar") {
		file := filepath.Join(c.dir, path.Base(p))
		c.ridgeway.Do(func() { must(0, os.WriteFile(file, c.ridgeway.Files[p].Data, 0o600)) })
		line += " " + path.Base(p)
	}
	c.expect(0, line)
	c.awaitRun(9, "restored", func(r client.Run) bool { return r.Frames == 2 && r.Saved == 2 })
}

// Bug 2211.
func TestTheArchiveLearnsThatAnOutputIsIncomplete(t *testing.T) {
	shape := leanShape()
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"cksum"}}
	shape.Tune = func(c *cluster.Config) { c.Retention.Outputs = []string{client.Prompt} }
	c := newCurator(t, shape, false, 0.99)
	c.expect(0, "run start 1 --group all=*")
	c.send(1, "s000", 0, 2)
	c.send(1, "s001", 0, 1)
	c.expect(0, "run end 1 --frames 2 --force")
	c.awaitFiles(c.ridgeway, "1/passes/prompt/*/*.tar", 1)
	c.send(1, "s001", 1, 1)
	c.awaitFiles(c.ridgeway, "1/passes/prompt/*/*.tar", 2)
}

// Bug 2329.
func TestAnUnansweredHEADIsReportedAndHoldsUpNoOtherRun(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0.99)
	c.hold(http.MethodHead, func() { c.takeWhole(1) }, func() {
		c.takeWhole(2)
		c.awaitArchived(2, 8)
		c.eventually(0, "status", "archiving is stuck", "copying run 1: the archive has left HEAD")
	})
	c.awaitArchived(1, 8)
}

// Bug 2319. An address that has expired is refused in this way.
func TestAReadThatIsRefusedHasNothingSentAgain(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0.99)
	c.takeWhole(1)
	c.expect(0, "wait 1")
	c.awaitArchived(1, 8)
	c.awaitFiles(c.ridgeway, "1/passes/prompt/*/*.tar", 4) // the outputs may follow the frames
	var reads, sent atomic.Int32
	c.ridgeway.Do(func() {
		c.ridgeway.Before = func(r *http.Request) int {
			switch {
			case strings.HasPrefix(r.URL.Path, "/1/") && r.Method == http.MethodPut:
				sent.Add(1)
			case strings.HasPrefix(r.URL.Path, "/1/s") && r.Method == http.MethodGet && reads.Add(1) == 1:
				return http.StatusForbidden
			}
			return 0
		}
	})
	c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive)
	if c.awaitAllEvicted(1, 8); sent.Load() > 0 {
		t.Errorf("%d sound bundles were sent again", sent.Load())
	}
}

// Bug 2015. An archive that has lost its identity may have other files than were read back.
func TestNoRunIsDeletedOnBundlesThatWereNeverRead(t *testing.T) {
	c := newCurator(t, leanShape(), true, 0.99)
	c.takeWhole(1)
	c.expect(0, "wait 1")
	c.awaitArchived(1, 8)
	for _, p := range c.ridgeway.Glob("1/*/*.tar") {
		c.ridgeway.Do(func() { c.ridgeway.Busy, c.ridgeway.Files[p].Locality = true, "TAPE" })
	}
	lose(c.ridgeway, "manifests/identity-*")
	c.expect(exitRefused, "run delete 1")
	c.eventually(exitRefused, "run delete 1", "on its way from tape")
	c.ridgeway.Do(func() { c.ridgeway.Busy = false })
	c.eventually(0, "run delete 1")
}

// Bug 3123.
func TestATapeThatSpoilsOnlySomeBundlesIsNoticed(t *testing.T) {
	c := newCurator(t, leanShape(), true, 0.99)
	c.corbel.Do(func() { smallDisk(c.corbel) })
	c.takeWhole(1)
	c.awaitArchived(1, 8)
	bundles := c.ridgeway.Glob("1/*/*.tar")
	for _, p := range bundles {
		c.ridgeway.Do(func() { c.ridgeway.Files[p].Locality = "TAPE" })
	}
	c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive)
	c.awaitAllEvicted(1, 8)
	c.ridgeway.Do(func() {
		bundles = slices.DeleteFunc(bundles, func(p string) bool { return c.ridgeway.Files[p].Locality != "TAPE" })
	})
	if len(bundles) > 0 {
		t.Errorf("the run is evicted, and %d of its bundles were never read from tape", len(bundles))
	}
}

func TestNoNewerRunIsEvictedWhileTheOldestAwaitsTheTape(t *testing.T) {
	c := newCurator(t, leanShape(), true, 0.99)
	for run := range uint64(2) {
		c.takeWhole(int(run + 1))
		c.expect(0, fmt.Sprint("wait ", run+1))
		c.awaitArchived(run+1, 8)
	}
	c.eventually(0, "status", "Both sites are up to date")
	var polls atomic.Int32
	c.ridgeway.Do(func() {
		for p, f := range c.ridgeway.Files {
			if strings.HasPrefix(p, "1/") {
				f.Locality = "TAPE"
			}
		}
		c.ridgeway.Busy, c.ridgeway.Before = true, func(r *http.Request) int {
			if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/api/stage/") {
				polls.Add(1)
			}
			return 0
		}
	})
	c.retain(0, &c.ridgeway.Archive, &c.corbel.Archive)
	c.await("the tape is asked again and again", func() bool { return polls.Load() >= 4 })
	if evicted := must(c.client.Run(t.Context(), 2)).Evicted[local.Ridgeway]; evicted > 0 {
		t.Errorf("%d frames of run 2 are evicted first", evicted)
	}
}

// Bug 2330.
func TestAKeeperWithAWrongClockRecallsToo(t *testing.T) {
	c := newCurator(t, leanShape(), false, 0)
	sent := c.takeWhole(1)
	c.awaitEvicted()
	keeper, offset := c.Config.Select(local.Corbel, cluster.Keeper)[0], filepath.Join(t.TempDir(), "clock")
	must(0, os.WriteFile(offset, []byte("25h"), 0o600))
	c.kill(keeper)
	c.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), clock.OffsetFileEnv+"="+offset) }
	c.start(keeper)
	until(t, func() error { _, err := c.client.At(local.Ridgeway).Recall(t.Context(), 1); return err })
	if c.eventually(0, "get 1 s000 0-3 --local --site corbel") != sent {
		t.Error("other bytes have come back")
	}
}

// Bug 3230.
func TestNoRunIsDeletedWhoseOutputsAreYetToBeArchived(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Retention.Outputs = []string{client.Prompt} }
	c := newCurator(t, shape, false, 0.99)
	c.corbel.Do(func() {
		c.corbel.Before = func(r *http.Request) int {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/passes/") {
				return http.StatusInsufficientStorage
			}
			return 0
		}
	})
	c.takeWhole(1)
	c.atBothSites(0, "wait 1")
	c.awaitArchived(1, 8)
	c.eventually(exitRefused, "run delete 1", "not safe in corbel's archive", "lacks outputs")
	c.corbel.Do(func() { c.corbel.Before = nil })
	c.eventually(0, "run delete 1")
}
