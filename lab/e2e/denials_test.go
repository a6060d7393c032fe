package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// atCorbel reads a path below /v1/ with plain HTTP.
func (o outsider) atCorbel(path string) (status int, answer []byte) {
	return o.ask(http.MethodGet, o.Info().Sites[local.Corbel][0]+"/v1/"+path, nil)
}

func (o outsider) awaitAtCorbel(want int, path string) {
	o.t.Helper()
	until(o.t, func() error {
		status, answer := o.atCorbel(path)
		return check(status == want, fmt.Sprintf("%s is answered %d, not %d: %s", path, status, want, answer))
	})
}

// awaitRelease waits until Ridgeway has heard that the buffer has let a frame of run 1 go.
func (s *shift) awaitRelease(n int) {
	s.t.Helper()
	sent := time.Now() // until the keeper has heard the buffer since, it lists no copy there either
	until(s.t, func() error {
		catalog, _ := s.client.At(local.Ridgeway).Catalog(s.t.Context(), 1)
		return check(catalog.AsOf.After(sent), "the keeper has not heard the buffer since it took the frame")
	})
	until(s.t, func() error {
		story := s.eventually(0, fmt.Sprintf("where 1 s000 %d --json --site ridgeway", n))
		copies := decode[client.Story](s.t, story)[0].Copies
		inBuffer := func(c client.Copy) bool { return s.Config.Node(c.Node).Role == cluster.Buffer }
		return check(len(copies) > 0 && !slices.ContainsFunc(copies, inBuffer), "the buffer may still have the frame")
	})
}

// Bugs 814, 820, 823 and 825. Each of these answers may have changed at the other site.
func TestAKeeperThatIsCutOffDeniesNothing(t *testing.T) {
	s := newOperator(t, leanShape())
	o := s.outsider()
	for run := 1; run <= 2; run++ {
		s.take(run, 1)
		s.eventually(0, fmt.Sprintf("run end %d --frames %d --force", run, run))
		s.eventually(0, fmt.Sprint("wait ", run))
	}
	s.eventually(0, "run delete 1 --force")
	denials := map[string]int{
		"runs/1/streams/s000/frames/0":               http.StatusGone,
		"runs/1/passes/prompt/streams/s000/frames/0": http.StatusGone,
		"runs/1/catalog":                             http.StatusGone,
		"runs/2/streams/s000/frames/1":               http.StatusNotFound, // it has a loss record
		"runs/2/streams/s000/frames/2":               http.StatusNotFound, // it is beyond the end
		frame.FileKey(frame.SumOf(nil)).String():     http.StatusNotFound,
	}
	for path, status := range denials {
		o.awaitAtCorbel(status, path)
	}
	o.awaitAtCorbel(http.StatusOK, "runs/2/passes/prompt/streams/s000/frames/0?local=true")

	s.kill(slices.DeleteFunc(slices.Clone(s.Config.Nodes), func(n *cluster.Node) bool { return n.Location == local.Corbel })...)
	for path := range denials {
		if status, answer := o.atCorbel(path); status != http.StatusServiceUnavailable {
			t.Errorf("%s is answered %d: %s", path, status, answer)
		}
	}
	if got := s.pipe(nil, "get 2 s000 0 --pass prompt --patience 0s"); got.code != exitUnfinished || len(got.out) != frameSize {
		t.Errorf("an output that may have been replaced should be served, but not as whole: exit %d, %d bytes, %s", got.code, len(got.out), got.err)
	}
}

// Bugs 814 and 820. The keeper hears of each a moment after its 201.
func TestWhatHasJustBeenTakenIsNotDenied(t *testing.T) {
	const tries = 20
	s := newOperator(t, leanShape())
	o := s.outsider()
	for run, frames := range map[int]int{1: 1 + tries, 2: 1} {
		s.take(run, 1)
		s.eventually(0, fmt.Sprintf("run end %d --frames %d --force", run, frames))
		s.eventually(0, fmt.Sprint("wait ", run))
	}
	s.eventually(0, "run delete 2 --force")
	o.awaitAtCorbel(http.StatusNotFound, "runs/1/streams/s000/frames/1")
	o.awaitAtCorbel(http.StatusGone, "runs/2/streams/s000/frames/0")

	for n := 1; n <= tries; n++ {
		data, buffer := noise(100+n), s.Info().Streams["s000"]
		for path, node := range map[string]string{
			fmt.Sprint("runs/1/streams/s000/frames/", n):    buffer, // it has a loss record
			fmt.Sprint("runs/2/streams/s000/frames/", n):    buffer, // its run was deleted
			fmt.Sprintf("files/%.16x", sha256.Sum256(data)): s.Info().Sites[local.Ridgeway][0],
		} {
			until(t, func() error {
				status, answer := o.ask(http.MethodPut, node+"/v1/"+path, data)
				return check(status/100 == 2, string(answer))
			})
			if status, answer := o.atCorbel(path); status == http.StatusNotFound || status == http.StatusGone {
				t.Errorf("%s is answered %d: %s", path, status, answer)
			}
		}
	}
}

// Bug 840.
func TestAListingDoesNotLeaveOutFramesThatAreHeldOutOfReach(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Tune = func(c *cluster.Config) { c.PinShare = 1e-9 }
	s := newOperator(t, shape)
	o := s.outsider()
	site := func(name string) []*cluster.Node {
		return slices.Concat(s.Config.Select(name, cluster.Store), s.Config.Select(name, cluster.Keeper))
	}
	s.kill(site(local.Corbel)...)
	s.take(1, 1)
	s.awaitRelease(0)
	s.kill(site(local.Ridgeway)...)
	s.start(site(local.Corbel)...)

	o.awaitAtCorbel(http.StatusOK, "runs/1/catalog")
	until(t, func() error {
		status, answer := o.atCorbel("runs/1/streams/s000/frames")
		if status == http.StatusOK {
			t.Fatalf("the listing is %q", answer)
		}
		return check(bytes.Contains(answer, []byte("the listing would be short")), string(answer))
	})
	if status, members := o.propfind(local.Corbel, "runs/1/streams/s000/frames"); status != http.StatusServiceUnavailable {
		t.Errorf("WebDAV answers %d, with %d members", status, members)
	}
}

// Bug 842.
func TestWebDAVListsNoOutputBeyondAForcedEnd(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 4)
	s.awaitPass("1 prompt", func(p client.Pass) bool { return p.Done == 8 })
	s.eventually(0, "run end 1 --frames 2 --force")
	for folder, want := range map[string]int{"runs/1/streams/s000/frames": 4, "runs/1/passes/prompt/streams/s000/frames": 2} {
		until(t, func() error {
			status, members := s.outsider().propfind(local.Ridgeway, folder)
			if status == http.StatusMultiStatus && members > want {
				t.Fatalf("%s has %d members, not %d", folder, members, want)
			}
			return check(members == want, fmt.Sprintf("%s is answered %d, with %d members", folder, status, members))
		})
	}
}

// Bug 839.
func TestAFullBufferKnowsARepeatThatHasNoLength(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Select("", cluster.Buffer)[0].Capacity = 4 << 20 }
	s := newOperator(t, shape)
	o, url, data := s.outsider(), s.Info().Streams["s000"]+"/v1/runs/1/streams/s000/frames/", noise(2<<20)
	put := func(n string, body io.Reader, want int) {
		t.Helper()
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPut, url+n, body))
		req.Header.Set("Authorization", "Bearer "+s.Info().Token)
		resp := must(o.http.Do(req))
		defer resp.Body.Close()
		if resp.StatusCode != want || want == http.StatusOK && resp.Header.Get("Butterfly-Checksum") != frame.SumOf(data).String() {
			t.Fatalf("frame %s is answered %s, with %v: %s", n, resp.Status, resp.Header, must(io.ReadAll(resp.Body)))
		}
	}
	put("0", bytes.NewReader(data), http.StatusCreated)
	s.awaitRelease(0)
	s.kill(slices.Concat(s.Config.Select("", cluster.Store), s.Config.Select("", cluster.Keeper))...)
	put("1", bytes.NewReader(noise(3<<20)), http.StatusCreated)
	put("0", io.MultiReader(bytes.NewReader(data)), http.StatusOK)
	put("0", io.MultiReader(bytes.NewReader(data[1:])), http.StatusConflict)
}

// Bug 900. The old machines refuse the new keeper, and it hears only the new stores, at two locations.
func TestAKeeperThatWasAddedWithStoresShowsNoRunAsEmpty(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores, shape.Sites[1].Keepers = 3, 3, 2
	var added []*cluster.Node
	shape.Tune = func(c *cluster.Config) {
		added = slices.Concat(c.Select(local.Corbel, cluster.Keeper)[1:], c.Select(local.Corbel, cluster.Store)[1:], c.Select(local.Ridgeway, cluster.Store)[1:])
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return slices.Contains(added, n) })
	}
	s := newOperator(t, shape)
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	s.edit(func(c *cluster.Config) { c.Nodes = append(c.Nodes, added...) })
	s.start(added[1:]...)
	must(0, s.StartNode(added[0].Name))

	o, url := s.outsider(), "https://"+added[0].Addr+"/v1/"
	until(t, func() error {
		status, answer := o.ask(http.MethodGet, "https://"+added[0].Addr+"/healthz", nil)
		return check(status == http.StatusOK, string(answer))
	})
	for _, path := range []string{"runs/1/catalog", "runs/1/bundles", "runs/1/streams/s000/frames", "runs/1/streams/s000/frames/0"} {
		if status, answer := o.ask(http.MethodGet, url+path, nil); status != http.StatusServiceUnavailable {
			t.Errorf("%s is answered %d: %s", path, status, answer)
		}
	}
	if status, answer := o.ask(http.MethodPost, url+"runs/1/end?connected=true", []byte(`{"frames": 1}`)); status != http.StatusServiceUnavailable {
		t.Errorf("an end that is too short is answered %d: %s", status, answer)
	}

	s.restart(cluster.Store, cluster.Keeper)
	until(t, func() error {
		status, answer := o.ask(http.MethodGet, url+"runs/1/streams/s000/frames", nil)
		return check(status == http.StatusOK && bytes.Count(answer, []byte("\n")) == 2, string(answer))
	})
}

// Bug 820. The buffer may have acknowledged the frame just before it fell silent.
func TestAFrameOfADeletedRunIsNotDeniedWhileItsBufferIsSilent(t *testing.T) {
	s := newOperator(t, leanShape())
	o, buffers := s.outsider(), s.Config.Select("", cluster.Buffer)
	const path = "runs/1/streams/s000/frames/1"
	s.take(1, 1)
	s.eventually(0, "run end 1 --frames 1")
	s.eventually(0, "wait 1")
	s.eventually(0, "run delete 1 --force")
	o.awaitAtCorbel(http.StatusGone, path)
	s.kill(buffers...)
	if status, answer := o.atCorbel(path); status != http.StatusServiceUnavailable {
		t.Errorf("it is answered %d: %s", status, answer)
	}
	s.start(buffers...)
	o.awaitAtCorbel(http.StatusGone, path)
}
