package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// An outsider speaks plain HTTPS, and unlike package client never asks twice.
type outsider struct {
	user
	http   *http.Client
	bearer string
}

func (u user) outsider() outsider {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(auth.LoadCA(auth.CAPath(u.Config)))}, ForceAttemptHTTP2: true}
	u.t.Cleanup(transport.CloseIdleConnections)
	return outsider{u, &http.Client{Transport: transport, Timeout: hangLimit}, u.Info().Token}
}

// ask gives the status 0 if there was no whole answer.
func (o outsider) ask(method, url string, body []byte) (status int, answer []byte) {
	req := must(http.NewRequest(method, url, bytes.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+o.bearer)
	resp, err := o.http.Do(req)
	if err == nil {
		defer resp.Body.Close()
		answer, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		return 0, []byte(err.Error())
	}
	return resp.StatusCode, answer
}

func (o outsider) offer(key frame.Key, query string, data []byte, want int) {
	o.t.Helper()
	if status, answer := o.ask(http.MethodPut, o.Info().Streams[key.Stream]+"/v1/"+key.String()+query, data); status != want {
		o.t.Errorf("PUT %s got %d, not %d: %s", key, status, want, answer)
	}
}

func (o outsider) keepers() (urls []string) {
	for _, site := range o.Config.Sites {
		urls = append(urls, o.Info().Sites[site]...)
	}
	return urls
}

// serves waits until every keeper serves the bytes at a path.
func (o outsider) serves(path string, data []byte) {
	o.t.Helper()
	for _, keeper := range o.keepers() {
		until(o.t, func() error {
			if status, answer := o.ask(http.MethodGet, keeper+"/v1/"+path, nil); status != http.StatusOK || !bytes.Equal(answer, data) {
				return fmt.Errorf("GET %s at %s got %d: %.200q", path, keeper, status, answer)
			}
			return nil
		})
	}
}

// settles waits until every keeper says that a run has settled.
func (o outsider) settles(run uint64) (c client.Catalog) {
	o.t.Helper()
	for _, keeper := range o.keepers() {
		until(o.t, func() error {
			c = client.Catalog{}
			if _, answer := o.ask(http.MethodGet, fmt.Sprint(keeper, "/v1/runs/", run, "/catalog"), nil); json.Unmarshal(answer, &c) != nil || !c.Settled {
				return fmt.Errorf("%s says %s", keeper, answer)
			}
			return nil
		})
	}
	return c
}

func TestAReaderWaitsForAFrameThatIsOnItsWay(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	key, data := frame.Key{Run: 1, Stream: "s000"}, noise(frameSize)
	o.each("", cluster.Store, o.Kill)
	o.offer(key, "", data, http.StatusCreated)
	o.eventually(exitUnfinished, "gaps 1", "buffered")
	o.each("", cluster.Store, o.StartNode)
	if err := o.WaitReady(t.Context(), o.Config.Select("", cluster.Store)[0].Name); err != nil {
		t.Fatal(err)
	}
	// A keeper's patience is bounded and this machine's speed is not, so it may still run out once or twice.
	for tries := 1; ; tries++ {
		status, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/"+key.String(), nil)
		if status == http.StatusOK && bytes.Equal(answer, data) {
			return
		} else if status != http.StatusServiceUnavailable || tries == 10 {
			t.Fatalf("got %d: %.200s", status, answer)
		}
	}
}

// Those that wait for room must not keep the bytes of those that have it from arriving.
func TestManyUploadsWaitAtOnce(t *testing.T) {
	const size, count = 5 << 20, 24
	shape := leanShape()
	shape.Capacity = []cluster.Size{2 * size}
	o := newUser(t, shape).outsider()
	data := noise(size)
	o.offer(frame.Key{Run: 1, Stream: "s001"}, "", nil, http.StatusCreated) // a connection for the rest to share
	var uploads sync.WaitGroup
	for n := range uint32(count) {
		uploads.Go(func() { o.offer(frame.Key{Run: 1, Stream: "s000", N: n}, "?wait=2m", data, http.StatusCreated) })
	}
	uploads.Wait()
}

func TestRoomThatAnUploadGivesUpGoesToOneThatWaits(t *testing.T) {
	shape := leanShape()
	shape.Capacity = []cluster.Size{frameSize}
	o := newUser(t, shape).outsider()

	// The buffer asks for the body once it has set room aside for it.
	body, sender := io.Pipe()
	req := must(http.NewRequest(http.MethodPut, o.Info().Streams["s000"]+"/v1/runs/1/streams/s000/frames/0", body))
	req.ContentLength, req.Header = frameSize, http.Header{"Authorization": {"Bearer " + o.Info().Token}, "Expect": {"100-continue"}}
	patient := o.http.Transport.(*http.Transport).Clone()
	patient.ExpectContinueTimeout = hangLimit
	var uploads sync.WaitGroup
	uploads.Go(func() {
		if resp, err := patient.RoundTrip(req); err == nil {
			resp.Body.Close()
		}
	})
	must(sender.Write([]byte("the first bytes")))

	uploads.Go(func() { o.offer(frame.Key{Run: 1, Stream: "s001"}, "?wait=1m", noise(frameSize), http.StatusCreated) })
	o.offer(frame.Key{Run: 2, Stream: "s001"}, "?wait=1s", []byte("time for the other to begin waiting"), http.StatusServiceUnavailable)
	sender.CloseWithError(io.ErrClosedPipe)
	uploads.Wait()
}

func TestARepeatIsJudgedWithEveryKeeperDown(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	data := noise(frameSize)
	var keys []frame.Key
	for run := range uint64(4) {
		keys = append(keys, frame.Key{Run: run, Stream: "s000"})
		o.offer(keys[run], "", data, http.StatusCreated)
		o.expect(0, fmt.Sprint("run end ", run, " --frames 1"))
	}
	for _, key := range keys {
		o.settles(key.Run)
	}
	time.Sleep(5 * time.Second) // for the buffer to forget whatever it will; no answer may show when it has
	o.offer(keys[0], "", data, http.StatusOK)
	o.offer(keys[0], "", data[1:], http.StatusConflict)
	o.each("", cluster.Keeper, o.Kill)
	o.offer(keys[3], "", data, http.StatusOK)
	o.offer(keys[3], "", data[1:], http.StatusConflict)
}

// hasLeftItsBuffer reports whether a story is that of a saved frame, of which no buffer has a copy.
func hasLeftItsBuffer(answer []byte) bool {
	var story client.Story
	return json.Unmarshal(answer, &story) == nil && story.State == client.Saved &&
		!slices.ContainsFunc(story.Copies, func(c client.Copy) bool { return strings.Contains(c.Node, "buffer") })
}

// With a site away, no loss record can be written. The repeat must not be waved through as a duplicate.
func TestARepeatRescuesAFrameThatIsNowhere(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	key, data := frame.Key{Run: 1, Stream: "s000"}, noise(frameSize)
	o.offer(key, "", data, http.StatusCreated)
	until(t, func() error {
		_, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/"+key.String()+"/story", nil)
		if !hasLeftItsBuffer(answer) {
			return fmt.Errorf("the buffer does not let go: %s", answer)
		}
		return nil
	})

	o.each("", cluster.Store, o.Kill)
	for _, n := range o.Config.Select("ridgeway", cluster.Store) {
		must(0, os.RemoveAll(n.Dir))
		must(0, o.StartNode(n.Name))
	}
	o.offer(key, "", data[1:], http.StatusConflict)
	o.offer(key, "", data, http.StatusOK)
	until(t, func() error {
		if status, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/"+key.String()+"?local=true", nil); !bytes.Equal(answer, data) {
			return fmt.Errorf("got %d: %.200s", status, answer)
		}
		return nil
	})
}

// The other site may not have heard yet, so the buffer must not forget.
func TestAnEmptiedSiteLearnsWhatIsSavedFromABufferThatHasRestarted(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	savedPrefix := func() (n uint32) {
		until(t, func() error {
			var c client.Catalog
			status, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/catalog", nil)
			if status != http.StatusOK || json.Unmarshal(answer, &c) != nil {
				return fmt.Errorf("got %d: %s", status, answer)
			}
			for _, s := range c.Streams {
				n += s.SavedPrefix
			}
			return nil
		})
		return n
	}
	key, data := frame.Key{Run: 1, Stream: "s000"}, noise(frameSize)
	o.expect(0, "run start 1")
	o.offer(key, "", data, http.StatusCreated)
	o.serves(key.InPass(frame.Prompt).String()+"?local=true", data)
	until(t, func() error {
		_, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/"+key.String()+"/story", nil)
		if savedPrefix() != 1 || !hasLeftItsBuffer(answer) {
			return fmt.Errorf("the buffer does not let go: %s", answer)
		}
		return nil
	})

	for _, role := range []cluster.Role{cluster.Keeper, cluster.Store, cluster.Buffer} {
		o.each("", role, o.Kill)
	}
	must(0, os.RemoveAll(o.Config.Select("ridgeway", cluster.Store)[0].Dir))
	o.each("", cluster.Buffer, o.StartNode)
	o.each("ridgeway", cluster.Store, o.StartNode)
	must(0, o.WaitReady(t.Context(), o.Config.Select("", cluster.Buffer)[0].Name))
	o.each("ridgeway", cluster.Keeper, o.StartNode)
	if savedPrefix() != 1 {
		t.Error("saved was withdrawn")
	}
}

func TestTheHighestFrameOfTheLongestRun(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	const run = 1<<53 - 1
	first, last := frame.Key{Run: run, Stream: "s000"}, frame.Key{Run: run, Stream: "s000", N: frame.MaxN}
	o.expect(0, fmt.Sprint("run start ", run))
	o.offer(first, "", nil, http.StatusCreated)
	o.offer(last, "", []byte("last"), http.StatusCreated)
	o.expect(0, fmt.Sprint("run end ", run, " --frames ", uint32(frame.MaxN+1)))
	if s := o.settles(run).Streams[0]; s.SavedPrefix != 1 || s.SettledPrefix != frame.MaxN+1 || len(s.Unsaved) != 1 {
		t.Errorf("the catalog says %+v", s)
	}
	o.serves(first.InPass(frame.Prompt).String(), nil)
	o.serves(last.InPass(frame.Prompt).String(), []byte("last"))

	// A frame that comes after its run has settled supersedes its loss record.
	late := frame.Key{Run: run, Stream: "s001", N: 7}
	o.offer(late, "", []byte("late"), http.StatusCreated)
	o.serves(late.String()+"?local=true", []byte("late"))
	o.serves(late.InPass(frame.Prompt).String(), []byte("late"))

	for _, path := range []string{"/v1/status", "/v1/overview", "/v1/runs", "/metrics"} {
		if status, answer := o.ask(http.MethodGet, o.keepers()[0]+path, nil); status != http.StatusOK {
			t.Errorf("GET %s got %d: %s", path, status, answer)
		}
	}
	o.expect(0, fmt.Sprint("wait ", run), "3 results")
	o.eventually(0, fmt.Sprint("verify ", run), "3 frames and 3 outputs")
	o.expect(exitUnfinished, fmt.Sprint("gaps ", run), "never_received")
}

// With one ledger member in each location, as `butterfly up` has.
func TestEveryRoleComesBackWithAnEmptyDisk(t *testing.T) {
	o := newUser(t, smallShape()).outsider()
	var frames [][]byte
	key := func(n int) frame.Key { return frame.Key{Run: 1, Stream: "s000", N: uint32(n)} }
	send := func() {
		frames = append(frames, noise(frameSize))
		o.offer(key(len(frames)-1), "", frames[len(frames)-1], http.StatusCreated)
		for n, data := range frames {
			o.serves(key(n).String()+"?local=true", data)
			o.serves(key(n).InPass(frame.Prompt).String()+"?local=true", data)
		}
	}
	o.expect(0, "run start 1")
	send()
	results := o.expect(0, "results 1 --json")
	for _, nodes := range [][]*cluster.Node{
		o.Config.Select("", cluster.Buffer), o.Config.Select("corbel", cluster.Store), o.Config.Select("", cluster.Keeper),
		o.Config.Select(cluster.Readout, cluster.Ledger), o.Config.Select("ridgeway", cluster.Ledger), o.Config.Select("", cluster.Worker),
	} {
		var names []string
		for _, n := range nodes {
			must(0, o.Kill(n.Name))
			must(0, os.RemoveAll(n.Dir))
			names = append(names, n.Name)
		}
		for _, name := range names {
			must(0, o.StartNode(name))
		}
		must(0, o.WaitReady(t.Context(), names...))
		o.http.CloseIdleConnections()
		send()
	}
	o.offer(key(0), "", frames[0], http.StatusOK)
	o.offer(key(0), "", frames[1], http.StatusConflict)
	if now := o.expect(0, "results 1 --json"); !bytes.HasPrefix([]byte(now), []byte(results)) || len(decode[client.Result](t, now)) != len(frames) {
		t.Errorf("the results were\n%s\nand are\n%s", results, now)
	}
}

// Clients take an orderly end to mean that the pass is complete, and ask no more.
func TestAKeeperThatStopsBreaksAFollowedListingOff(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.expect(0, "run start 1")
	req := must(http.NewRequest(http.MethodGet, o.keepers()[0]+"/v1/runs/1/passes/prompt/results?follow=true", nil))
	req.Header.Set("Authorization", "Bearer "+o.Info().Token)
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	o.each("", cluster.Keeper, func(name string) error { return o.Signal(name, os.Interrupt) })
	if _, err := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK || err == nil {
		t.Errorf("the listing began with %s, and ended with %v", resp.Status, err)
	}
}

func TestAKeeperThatCannotReadTheLedgerSaysSo(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	o.expect(0, "run start 1")
	data := o.send(1, "s000", 0, 1)
	o.serves("runs/1/passes/prompt/streams/s000/frames/0", data)
	o.each("", cluster.Ledger, o.Kill)

	// It still serves what its mirror has. For all it knows, another keeper has shown what the mirror lacks.
	run := o.keepers()[0] + "/v1/runs/1"
	o.serves("runs/1/passes/prompt/streams/s000/frames/0", data)
	for _, path := range []string{"/passes/later", "/passes/later/results", "/passes/prompt/streams/s000/frames/1"} {
		if status, answer := o.ask(http.MethodGet, run+path, nil); status != http.StatusServiceUnavailable {
			t.Errorf("before the restart, GET %s got %d: %s", path, status, answer)
		}
	}

	o.each("", cluster.Keeper, o.Kill)
	o.each("", cluster.Keeper, o.StartNode)
	o.serves("runs/1/streams/s000/frames/0", data)
	for _, path := range []string{"/passes/prompt", "/passes/prompt/results", "/passes/prompt/streams/s000/frames/0"} {
		if status, answer := o.ask(http.MethodGet, run+path, nil); status != http.StatusServiceUnavailable {
			t.Errorf("GET %s got %d: %s", path, status, answer)
		}
	}
	_, answer := o.ask(http.MethodGet, run, nil)
	if pass := decode[client.Run](t, string(answer))[0].Passes[0]; pass.Stalled == "" {
		t.Errorf("it counts results that it has not read: %+v", pass)
	}
}

// F14 in journal/verification.md. A run that nobody opened begins with its first frame, of which keepers hear a moment later.
func TestAPassCanBeginAsSoonAsItsRunHasAFrame(t *testing.T) {
	o := newUser(t, leanShape()).outsider()
	begin := func(keeper string, run uint64, exists bool) {
		if status, answer := o.ask(http.MethodPut, fmt.Sprint(keeper, "/v1/runs/", run, "/passes/again"), []byte("{}")); (status == http.StatusNotFound) == exists {
			t.Errorf("run %d got %d: %s", run, status, answer)
		}
	}
	for i, keeper := range o.keepers() {
		run := uint64(i + 1)
		o.offer(frame.Key{Run: run, Stream: "s000"}, "", noise(100), http.StatusCreated)
		begin(keeper, run, true)
	}
	begin(o.keepers()[0], 99, false)
}
