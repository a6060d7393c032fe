package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// The detector of a shift closes a frame in each stream every loadPeriod, and at least shortestRun in a run.
	loadPeriod  = 200 * time.Millisecond
	shortestRun = 5
)

// A shift is an operator at work on a cluster that is taking data. It remembers
// every run, so that each procedure is judged by all that came before it too.
type shift struct {
	user
	client  *client.Client
	lengths map[uint64]uint32
	results map[client.Name]string // the attempt that was committed
	// destroyed is a site whose disks were lost, and with them any output that had not left it.
	destroyed string
}

// newShift takes run 1, which physicists go on reading during all the others.
func newShift(t *testing.T, shape local.Shape) *shift {
	u := newUser(t, shape)
	s := &shift{user: u, client: must(client.New(u.Info().Connection, local.Corbel)), lengths: map[uint64]uint32{}, results: map[client.Name]string{}}
	s.client.Patience = hangLimit
	t.Cleanup(s.client.Close)
	s.during("calm", func(uint64) {})
	return s
}

// content is a frame's bytes, which follow from its name. They are its output's too.
func content(name client.Name) []byte {
	name.Pass = ""
	var seed [32]byte
	sum := frame.SumOf([]byte(name.String()))
	copy(seed[:], sum[:])
	data := make([]byte, 20_000)
	must(rand.NewChaCha8(seed).Read(data))
	return data
}

// during takes a run while a procedure is carried out. No frame may be refused,
// no read may fail, and in the end nothing may be missing.
func (s *shift) during(what string, procedure func(run uint64)) (run uint64) {
	s.t.Helper()
	run, began := uint64(len(s.lengths)+1), time.Now()
	s.expect(0, fmt.Sprint("run start ", run))
	var length uint32
	func() {
		var load sync.WaitGroup
		busy, done := context.WithCancel(s.t.Context())
		defer load.Wait()
		defer done()
		load.Go(func() { length = s.detect(busy, run) })
		if run > 1 {
			load.Go(func() { s.read(busy) })
		}
		procedure(run)
	}()
	s.lengths[run] = length
	s.expect(0, fmt.Sprint("run end ", run, " --frames ", length))
	for _, run := range slices.Sorted(maps.Keys(s.lengths)) {
		until(s.t, func() error { return s.account(run) })
	}
	if s.t.Failed() {
		s.t.Fatalf("in run %d: %s", run, what)
	}
	s.t.Logf("run %d, %s: %d frames a stream, %.0fs", run, what, length, time.Since(began).Seconds())
	return run
}

func (s *shift) detect(busy context.Context, run uint64) (n uint32) {
	for ; busy.Err() == nil || n < shortestRun; n++ {
		for _, stream := range s.client.Streams() {
			name := client.Name{Run: run, Stream: stream, Frame: n}
			if err := s.client.Send(s.t.Context(), name, content(name), 0); err != nil {
				s.t.Errorf("sending %s: %v", name, err)
				return n
			}
		}
		time.Sleep(loadPeriod)
	}
	return n
}

func (s *shift) read(busy context.Context) {
	for i := uint32(0); busy.Err() == nil; i++ {
		name := client.Name{Run: 1, Pass: []string{"", client.Prompt}[i%2], Stream: "s000", Frame: i % shortestRun}
		if data, err := s.client.Get(busy, name); busy.Err() == nil && (err != nil || !bytes.Equal(data, content(name))) {
			s.t.Errorf("reading %s gave %d bytes, %v", name, len(data), err)
			return
		}
		time.Sleep(loadPeriod)
	}
}

// account says what a run still lacks at either site. What no waiting could mend fails the test.
func (s *shift) account(run uint64) error {
	frames := int(s.lengths[run]) * len(s.client.Streams())
	for _, site := range s.Config.Sites {
		at := s.client.At(site)
		summary, err := at.Run(s.t.Context(), run)
		if err != nil {
			return err
		}
		if !summary.Settled || summary.Saved != frames || summary.Owed[site] > 0 || !summary.Passes[0].Complete {
			return fmt.Errorf("run %d has %d frames, and %s says %+v", run, frames, site, summary)
		}
		if err := s.accountForFrames(at, run); err != nil {
			return fmt.Errorf("%s: %w", site, err)
		}
		if err := s.accountForResults(at, run, frames); err != nil {
			return fmt.Errorf("%s: %w", site, err)
		}
	}
	return nil
}

func (s *shift) accountForFrames(at *client.Client, run uint64) error {
	for _, stream := range s.client.Streams() {
		listed, err := at.Frames(s.t.Context(), run, stream)
		if err != nil || len(listed) != int(s.lengths[run]) {
			return fmt.Errorf("%d frames of run %d, stream %s, are listed: %v", len(listed), run, stream, err)
		}
		for _, f := range listed {
			if name := (client.Name{Run: run, Stream: stream, Frame: f.Frame}); f.Checksum != frame.SumOf(content(name)).String() {
				return fmt.Errorf("%s is not what was sent", name)
			}
		}
	}
	return nil
}

func (s *shift) accountForResults(at *client.Client, run uint64, frames int) error {
	for r, err := range at.Results(s.t.Context(), run, client.Prompt, "") {
		if err != nil {
			return err
		}
		name := client.Name{Run: run, Pass: client.Prompt, Stream: r.Stream, Frame: r.Frame}
		if first, known := s.results[name]; known && first != r.Attempt {
			s.t.Errorf("%s has two results: %s and %s", name, first, r.Attempt)
		}
		if r.Status != client.OK || r.Checksum != (frame.Key{Pass: client.Prompt}).SumOf(content(name)).String() || r.OutputLost && r.Site != s.destroyed {
			s.t.Errorf("%s has the result %+v", name, r)
		}
		s.results[name] = r.Attempt
		frames--
	}
	if frames != 0 {
		return fmt.Errorf("run %d has %d more frames than results", run, frames)
	}
	return nil
}

// verify rereads runs at both sites, which must come to be whole.
func (s *shift) verify(runs ...uint64) {
	s.t.Helper()
	for _, run := range runs {
		s.eventually(0, fmt.Sprint("verify ", run), s.whole(run))
	}
}

// whole is what `verify` says of a run that lacks nothing.
func (s *shift) whole(run uint64) string {
	return fmt.Sprintf("%d frames and %[1]d outputs", int(s.lengths[run])*len(s.client.Streams()))
}

// edit changes the cluster file, and runs `init`.
func (s *shift) edit(change func(*cluster.Config)) {
	s.t.Helper()
	change(s.Config)
	must(0, os.WriteFile(s.ConfigPath(), must(yaml.Marshal(s.Config)), 0o600))
	s.expect(0, "init --cluster "+s.ConfigPath())
}

// restart restarts the nodes with the given roles, each once the last is ready again.
func (s *shift) restart(roles ...cluster.Role) {
	s.t.Helper()
	for _, role := range roles {
		s.each("", role, func(name string) error {
			if err := s.StopNode(name); err != nil {
				return err
			}
			s.start(s.Config.Node(name))
			return nil
		})
	}
}

// start starts nodes, and waits until they are ready.
func (s *shift) start(nodes ...*cluster.Node) {
	s.t.Helper()
	var names []string
	for _, n := range nodes {
		must(0, s.StartNode(n.Name))
		names = append(names, n.Name)
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), hangLimit)
	defer cancel()
	if err := s.WaitReady(ctx, names...); err != nil {
		s.t.Fatal(err)
	}
}

func (s *shift) kill(nodes ...*cluster.Node) {
	for _, n := range nodes {
		must(0, s.Kill(n.Name))
	}
}

// destroy kills nodes and empties their disks.
func (s *shift) destroy(nodes ...*cluster.Node) {
	s.kill(nodes...)
	for _, n := range nodes {
		must(0, os.RemoveAll(n.Dir))
	}
}

func (s *shift) at(site string) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.Config.Nodes), func(n *cluster.Node) bool { return n.Location != site })
}

// progress waits until a site has saved and processed frames of a run that it had not yet heard of.
func (s *shift) progress(site string, run uint64) {
	s.t.Helper()
	known := -1
	until(s.t, func() error {
		r, err := s.client.At(site).Run(s.t.Context(), run)
		if err != nil {
			return err
		}
		if known < 0 {
			known = r.Known
		}
		if r.Saved <= known || r.Passes[0].Done <= known {
			return fmt.Errorf("%s has not got beyond %d frames: %+v", site, known, r)
		}
		return nil
	})
}
