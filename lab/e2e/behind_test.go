package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// lengthen gives run 1 one frame more in each stream, and ends it there. Only Ridgeway is asked.
func (u user) lengthen(frames int) {
	u.t.Helper()
	u.send(1, "s000", frames-1, 1)
	u.send(1, "s001", frames-1, 1)
	u.eventually(0, fmt.Sprintf("run end 1 --frames %d --site ridgeway", frames))
	u.eventually(0, "wait 1 --site ridgeway", fmt.Sprint(2*frames, " results"))
	u.eventually(0, "gaps 1 --site ridgeway")
}

// wholeAnswers has, for each command that reads, what it says of run 1 when that has so many frames a stream.
func wholeAnswers(frames int) map[string]string {
	last := frames - 1
	return map[string]string{
		"results 1":                            fmt.Sprintf("s001 %d ok", last),
		"wait 1 --timeout 5s":                  fmt.Sprint(2*frames, " results"),
		"pass show 1 prompt":                   fmt.Sprintf("%d of %[1]d frames", 2*frames),
		"run list":                             fmt.Sprint(" ", 2*frames, " "),
		"get 1 --dir frames":                   fmt.Sprintf("1.s001.%06d", last),
		"get 1 --pass prompt --dir outputs":    fmt.Sprintf("1.s001.%06d.prompt", last),
		"export 1 run.csv":                     fmt.Sprintf("%d frames and %[1]d results", 2*frames),
		"bundles 1 --json":                     fmt.Sprintf(`"to":%d`, frames),
		fmt.Sprint("where 1 s001 ", last):      "Pass prompt: ok",
		"results 1 --follow --patience 0s":     fmt.Sprintf("s001 %d ok", last),
		"provenance 1 prompt s000 0 --depth 0": "runs/1/passes/prompt/streams/s000/frames/0",
	}
}

// propfind lists a collection at a site. It returns the status, and the number of members.
func (o outsider) propfind(site, path string) (status, members int) {
	req := must(http.NewRequest("PROPFIND", o.Info().Sites[site][0]+"/v1/"+path, nil))
	req.Header.Set("Authorization", "Bearer "+o.Info().Token)
	req.Header.Set("Depth", "1")
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, bytes.Count(must(io.ReadAll(resp.Body)), []byte("<D:href>")) - 1
}

var frameFolders = []string{"runs/1/streams/s001/frames", "runs/1/passes/prompt/streams/s001/frames"}

// expectWholeOrFailure runs every command once, asking a site first, and lists that site's tree.
func (o outsider) expectWholeOrFailure(situation, site string, frames int) {
	o.t.Helper()
	for line, whole := range wholeAnswers(frames) {
		if got := o.pipe(nil, line+" --patience 0s --site "+site); got.code == 0 && !got.says(whole) {
			o.t.Errorf("with %s, butterfly %s should fail or say %q, but: %s", situation, line, whole, got)
		}
	}
	for _, folder := range frameFolders {
		if status, members := o.propfind(site, folder); status != http.StatusServiceUnavailable && members != frames {
			o.t.Errorf("with %s, %s is answered %d, with %d members of %d", situation, folder, status, members, frames)
		}
	}
}

// expectWhole is expectWholeOrFailure where the site has no excuse to go on failing.
func (o outsider) expectWhole(situation, site string, frames int) {
	o.t.Helper()
	o.expectWholeOrFailure(situation, site, frames)
	for line, whole := range wholeAnswers(frames) {
		o.eventually(0, line+" --site "+site, whole)
	}
	for _, folder := range frameFolders {
		until(o.t, func() error {
			_, members := o.propfind(site, folder)
			return check(members == frames, fmt.Sprintf("with %s, %s has %d members of %d", situation, folder, members, frames))
		})
	}
}

func TestNoCommandTakesAKeeperThatIsBehindForTheCluster(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	o := newUser(t, shape).outsider()
	signal := func(s syscall.Signal, nodes []*cluster.Node) {
		for _, n := range nodes {
			must(0, o.Signal(n.Name, s))
		}
	}
	var corbel, others []*cluster.Node
	for _, n := range o.Config.Nodes {
		switch {
		case n.Location != local.Corbel:
			others = append(others, n)
		case n.Role == cluster.Worker: // or Ridgeway might wait for outputs that only Corbel has
			must(0, o.Kill(n.Name))
		default:
			corbel = append(corbel, n)
		}
	}
	o.expect(0, "run start 1")
	o.lengthen(1)

	keeper := o.Config.Select(local.Corbel, cluster.Keeper)
	signal(syscall.SIGSTOP, keeper)
	o.lengthen(2)
	signal(syscall.SIGCONT, keeper)
	o.expectWhole("a keeper that was paused", local.Corbel, 2)
	o.eventually(0, "verify 1")

	signal(syscall.SIGSTOP, corbel)
	o.lengthen(3)
	o.expectWhole("the other site dark", local.Ridgeway, 3)
	manifest := must(os.ReadFile(filepath.Join(o.dir, "run.csv")))

	// Corbel wakes alone, and so is cut off from all that has happened.
	for _, n := range others {
		must(0, o.Kill(n.Name))
	}
	signal(syscall.SIGCONT, corbel)
	o.eventually(exitUnfinished, "gaps 1 --site corbel --patience 0s", "Run 1 at corbel, as of", "may be short or out of date")
	o.expectWholeOrFailure("a site that is cut off", local.Corbel, 3)
	for path, want := range map[string]int{
		"": http.StatusServiceUnavailable, "/1/passes/prompt/results": http.StatusServiceUnavailable, "/1/streams/s000/frames": http.StatusServiceUnavailable,
		"/1/streams/s000/frames?local=true": http.StatusOK, "/1/catalog": http.StatusOK,
	} {
		if status, answer := o.ask(http.MethodGet, o.Info().Sites[local.Corbel][0]+"/v1/runs"+path, nil); status != want {
			t.Errorf("at a site that is cut off, plain HTTP gets %d for runs%s: %s", status, path, answer)
		}
	}
	for _, line := range []string{"verify 1", "gaps 1", "run list", "redo ridgeway-worker-0"} {
		if got := o.pipe(nil, line+" --patience 0s"); got.code == 0 || !strings.Contains(got.err, "may be short") {
			t.Errorf("at a site that is cut off, butterfly %s: %s", line, got)
		}
	}
	if !bytes.Equal(must(os.ReadFile(filepath.Join(o.dir, "run.csv"))), manifest) {
		t.Error("a site that is cut off had the manifest replaced")
	}
	if status, answer := o.ask(http.MethodPost, o.Info().Sites[local.Corbel][0]+"/v1/runs/1/reopen?connected=true", nil); status != http.StatusServiceUnavailable {
		t.Errorf("a site that is cut off answered %d to a change that was meant for a connected one: %s", status, answer)
	}
	o.expect(0, "run start 2") // there is no better site
}

// A follower would otherwise stay with it for as long as the cut lasts, while the other site commits.
func TestAKeeperThatFallsBehindBreaksAFollowedListingOff(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.expect(0, "run start 1")
	var resp *http.Response
	until(t, func() error {
		req := must(http.NewRequest(http.MethodGet, o.keepers()[0]+"/v1/runs/1/passes/prompt/results?follow=true", nil))
		req.Header.Set("Authorization", "Bearer "+o.Info().Token)
		resp = must(o.http.Do(req)) //nolint:bodyclose // it is closed when the test ends
		body := resp.Body
		t.Cleanup(func() { _ = body.Close() })
		return check(resp.StatusCode == http.StatusOK && resp.Header.Get("Butterfly-Behind") == "", "the keeper is behind")
	})
	o.each("", cluster.Ledger, o.Kill)
	if _, err := io.ReadAll(resp.Body); err == nil || os.IsTimeout(err) {
		t.Errorf("the listing ended with %v", err)
	}
}

func TestTheLastRunIsTheLedgersAndNeverARestoredOne(t *testing.T) {
	u := withFiles(t)
	for run, flags := range []string{"", "--site ridgeway", "--param " + client.RestoredFrom + "=7"} {
		u.takeNamedRun(run+1, flags)
		u.expect(0, fmt.Sprint("reprocess ", run+1, " calibration --program join --group all=* --span 0"))
	}
	u.expect(0, "wait 2 --pass calibration")
	u.expect(0, "wait 3 --pass calibration")
	u.expect(0, "run start 4 --file gain=last:calibration")
	u.expect(0, "pass show 4 prompt", "gain=runs/2/passes/calibration")

	u.each("", cluster.Ledger, u.Kill)
	u.expect(exitUnfinished, "run start 5 --file gain=last:calibration --patience 0s", "may be short or out of date")
	u.expect(0, "run start 5")
	u.each("", cluster.Ledger, u.StartNode)
	u.eventually(exitRefused, "run start 6 --file gain=last:calibration", "run 5 was opened without the ledger")
}

func TestAListingIsWholeOrFailsWhileStoresAreDown(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.expect(0, "run start 1")
	o.lengthen(1)
	o.eventually(0, "verify 1")
	o.expect(0, "export 1 run.csv")
	manifest := must(os.ReadFile(filepath.Join(o.dir, "run.csv")))
	unchanged := func() {
		t.Helper()
		if now := must(os.ReadFile(filepath.Join(o.dir, "run.csv"))); !bytes.Equal(now, manifest) {
			t.Errorf("the manifest was\n%s\nand is\n%s", manifest, now)
		}
	}
	kill := func(site string) {
		o.each(site, cluster.Store, o.Kill)
		o.eventually(exitUnfinished, "gaps 1 --site "+site+" --patience 0s", "HERE")
	}

	kill(local.Corbel)
	o.expectWhole("its stores down", local.Corbel, 1)
	unchanged()

	kill(local.Ridgeway)
	o.expectWholeOrFailure("all stores down", local.Corbel, 1)
	unchanged()
}

func TestAFrameInTheSilentBufferThatAStreamHasLeftIsNotDenied(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := &shift{user: newUser(t, shape)}
	o, buffers := s.outsider(), s.Config.Select("", cluster.Buffer)
	sites := slices.Concat(s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Keeper))
	s.expect(0, "run start 1")
	s.kill(sites...)
	s.user.send(1, "s000", 0, 1)
	s.user.send(2, "s000", 0, 1) // no keeper has begun this run
	s.kill(buffers...)
	s.edit(func(*cluster.Config) { buffers[0].Streams, buffers[1].Streams = nil, []string{"s000", "s001"} })
	s.start(append(sites, buffers[1])...)

	for run := 1; run <= 2; run++ {
		s.eventually(0, fmt.Sprint("run start ", run))
		if status, answer := o.ask(http.MethodGet, fmt.Sprintf("%s/v1/runs/%d/streams/s000/frames/0", o.keepers()[0], run), nil); status != http.StatusServiceUnavailable {
			t.Errorf("the frame of run %d is answered %d: %s", run, status, answer)
		}
	}
	s.start(buffers[0])
	s.eventually(0, "get 1 s000 0")
	s.eventually(exitNotFound, "get 1 s000 1", "never sent")
}
