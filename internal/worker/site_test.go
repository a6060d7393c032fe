package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/leasing"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	tasks "github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

var raw = frame.Series{Run: 1, Stream: "s000"}

// A site is real workers and dispatchers on the real wire, in one process. It stands in
// for the stores' disks and for the ledger, and is the dispatchers' leasing.Site.
type site struct {
	t      *testing.T
	config *cluster.Config
	stores []*cluster.Node
	full   atomic.Bool // all of them are

	large atomic.Pointer[content] // if set, every frame's bytes, in place of its name

	mu          sync.Mutex
	dispatchers map[string]*leasing.Dispatcher
	frames      frame.Set
	outputs     map[frame.Sum][]byte
	passes      []results.Pass
	claims      map[frame.Key]string
	results     map[frame.Key]results.Result
}

// newSite starts three stores. The first, which everybody is sent to first, serves
// corrupt bytes and never finishes a write. The second is full.
func newSite(t *testing.T, keepers, workers int, prompt cluster.Program) *site {
	shape := local.DefaultShape()
	shape.Streams, shape.Buffers, shape.Programs = []string{raw.Stream}, 1, map[string]cluster.Program{frame.Prompt: prompt}
	shape.Sites[0] = local.SiteShape{Stores: 3, Keepers: keepers, Workers: workers, Slots: 1}
	shape.Tune = func(c *cluster.Config) { c.Node(worker0).MaxSlots = 6 } // several processes run under its name
	c, err := local.Prepare(t.TempDir(), shape, "unused")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	s := &site{
		t: t, config: c.Config, stores: c.Config.Select(local.Ridgeway, cluster.Store), dispatchers: map[string]*leasing.Dispatcher{},
		outputs: map[frame.Sum][]byte{}, claims: map[frame.Key]string{}, results: map[frame.Key]results.Result{},
	}
	for i, store := range s.stores {
		s.start(store.Name, func(ctx context.Context, n *node.Node) error { return s.store(ctx, n, i) })
	}
	return s
}

func (s *site) node(name string) *node.Node {
	n, err := node.New(node.System, s.config, name, slog.New(slog.NewTextHandler(s.t.Output(), nil)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(n.Client.Close)
	return n
}

func (s *site) start(name string, role func(context.Context, *node.Node) error) (stop func()) {
	n := s.node(name)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := role(ctx, n); err != nil {
			s.t.Errorf("%s: %v", name, err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

type source struct {
	*bytes.Reader
	described frame.Copy
}

func (s source) Copy() frame.Copy { return s.described }
func (source) Close() error       { return nil }

// A content is a frame's bytes. Large ones are made before any request, which would pass for stalled meanwhile.
type content struct {
	sound, corrupt []byte
	sum            frame.Sum
}

func newContent(data []byte) *content {
	c := &content{data, bytes.Clone(data), frame.SumOf(data)}
	c.corrupt[0]++
	return c
}

func (s *site) store(ctx context.Context, n *node.Node, i int) error {
	protocol.ServeGetInput(n.Server, func(_ context.Context, _ wire.Peer, _ permit.Token, key frame.Key, _ frame.Sum) (protocol.Source, error) {
		c := cmp.Or(s.large.Load(), newContent([]byte(key.String())))
		data, described := c.sound, frame.Copy{Key: key, Sum: c.sum, Size: int64(len(c.sound))}
		if i == 0 {
			data = c.corrupt
		}
		return source{bytes.NewReader(data), described}, nil
	})
	protocol.ServePutOutput(n.Server, func(_ wire.Peer, _ permit.Token, c frame.Copy, body io.Reader) error {
		if i == 0 && !s.full.Load() {
			<-ctx.Done()
		}
		if i < 2 || s.full.Load() {
			return wire.Errorf(http.StatusInsufficientStorage, "full")
		}
		data, err := io.ReadAll(body)
		s.locked(func() { s.outputs[c.Key.SumOf(data)] = data })
		return err
	})
	return n.Serve(ctx, nil)
}

func (s *site) keeper(ctx context.Context, n *node.Node) error {
	dispatcher, err := leasing.New(n, s, resultDB{s, n.Self.Name})
	if err != nil {
		return err
	}
	s.locked(func() { s.dispatchers[n.Self.Name] = dispatcher })
	s.changed()
	var running sync.WaitGroup
	running.Go(func() { dispatcher.Run(ctx) })
	defer running.Wait()
	return n.Serve(ctx, nil)
}

func (s *site) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *site) changed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, dispatcher := range s.dispatchers {
		dispatcher.Changed(raw)
	}
}

func (s *site) emit(count uint32) {
	s.locked(func() { s.frames = frame.Span(0, s.frames.End()+count) })
	s.changed()
}

func (s *site) dispatcher(name string) (dispatcher *leasing.Dispatcher) {
	eventually(s.t, name+" starts", func() bool {
		s.locked(func() { dispatcher = s.dispatchers[name] })
		return dispatcher != nil
	})
	return dispatcher
}

func (s *site) awaitResults() (all map[frame.Key]results.Result) {
	s.t.Helper()
	eventually(s.t, "every frame has a result", func() bool {
		s.locked(func() { all = maps.Clone(s.results) })
		return len(all) == s.Readable(raw).Len()
	})
	return all
}

func (s *site) Readable(frame.Series) (set frame.Set) {
	s.locked(func() { set = s.frames })
	return set
}

func (s *site) Coming(frame.Series) frame.Set { return nil }

func (s *site) Holders(frame.Key) []*cluster.Node { return s.stores }
func (s *site) MissedStores() int                 { return 0 }
func (s *site) Homes(frame.Key) []*cluster.Node   { return s.stores[:2] }
func (s *site) Streams(uint64) []string           { return s.config.Streams() }
func (s *site) Keepers() []*cluster.Node          { return s.config.Select(local.Ridgeway, cluster.Keeper) }

func (s *site) Chain(run uint64) ([]results.Pass, bool) {
	return []results.Pass{{Run: run, Name: frame.Prompt, PassSpec: client.PassSpec{Program: frame.Prompt, Parameters: map[string]string{"gain": "2"}}}}, true
}

func (s *site) Group(frame.Series) tasks.Group { return tasks.Group{} }

func (s *site) Inputs(context.Context, tasks.Plan, work.Lease) []protocol.Input { return nil }

func (s *site) Live() uint64                { return 0 }
func (s *site) Urgent() []uint64            { return nil }
func (s *site) Halts(uint64, string) string { return "" }

func (s *site) OwnersPart(uint64, string) float32 { return 0 }

func (*site) Reports() []dispatch.Report { return nil }

func (s *site) Votes() map[string]dispatch.Vote {
	var all dispatch.Census
	var dispatchers []*leasing.Dispatcher
	s.locked(func() { dispatchers = slices.Collect(maps.Values(s.dispatchers)) })
	for _, d := range dispatchers {
		all.Merge(d.Census())
	}
	return map[string]dispatch.Vote{frame.Prompt: all.Vote(time.Now(), frame.Prompt, dispatch.Vote{}, nil)}
}

func (s *site) CopyOutput(_ context.Context, output frame.Copy, _ *cluster.Node) (frame.Copy, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outputs[output.Sum] == nil {
		return output, errors.New("no such output")
	}
	return frame.Describe(output.Key, s.outputs[output.Sum]), nil
}

func (s *site) Deposit(ctx context.Context, outputs []protocol.Small, safe func([]int)) {
	for i, output := range outputs {
		_, _ = s.PutOutput(ctx, output)
		safe([]int{i})
	}
}

func (s *site) PutOutput(_ context.Context, output protocol.Small) (*cluster.Node, error) {
	s.locked(func() { s.outputs[output.Copy.Sum] = append([]byte{}, output.Bytes...) })
	return nil, nil
}

func (s *site) Closed(_ context.Context, keys []frame.Key) []int64 {
	return slices.Repeat([]int64{1234}, len(keys))
}

// A resultDB is one keeper's view of the site's ledger.
type resultDB struct {
	*site
	keeper string
}

func (resultDB) Loaded() bool   { return true }
func (resultDB) Problem() error { return nil }

func (b resultDB) Passes(uint64) (passes []results.Pass) {
	b.locked(func() { passes = slices.Clone(b.passes) })
	return passes
}

func (b resultDB) Pass(run uint64, _ string) (results.Pass, bool) {
	if passes := b.Passes(run); len(passes) > 0 {
		return passes[0], true
	}
	return results.Pass{}, false
}

func (resultDB) Control(uint64, string) results.Control { return results.Control{} }

func (b resultDB) Begin(_ context.Context, p results.Pass, _ ...results.Pass) (results.Pass, bool, error) {
	b.locked(func() { b.passes = []results.Pass{p} })
	b.changed()
	return p, true, nil
}

func (resultDB) Suspects(frame.Series) results.Suspects { return results.Suspects{} }

func (b resultDB) Done(frame.Series) (done, failed frame.Set) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, r := range b.results {
		if done = done.With(key.N); r.Failed {
			failed = failed.With(key.N)
		}
	}
	return done, failed
}

func (b resultDB) Claims(frame.Series) (mine, others frame.Set) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, keeper := range b.claims {
		if keeper == b.keeper {
			mine = mine.With(key.N)
		} else {
			others = others.With(key.N)
		}
	}
	return mine, others
}

func (b resultDB) Claim(_ context.Context, keys []frame.Key) (won []frame.Key, _ error) {
	defer b.changed()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range keys {
		if _, done := b.results[key]; !done && b.claims[key] == "" {
			b.claims[key], won = b.keeper, append(won, key)
		}
	}
	return won, nil
}

func (b resultDB) Unclaim(keys []frame.Key) {
	b.locked(func() {
		maps.DeleteFunc(b.claims, func(key frame.Key, keeper string) bool { return keeper == b.keeper && slices.Contains(keys, key) })
	})
	b.changed()
}

func (b resultDB) CommitAll(_ context.Context, all []results.Result) (won []bool, _ []error) {
	defer b.changed()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range all {
		_, done := b.results[r.Key]
		if won = append(won, !done); !done {
			b.results[r.Key] = r
			delete(b.claims, r.Key)
		}
	}
	return won, make([]error, len(all))
}

// No pass of these tests has a rolling file.
func (*site) Served(uint64, string) frame.Set                  { return nil }
func (*site) Output(context.Context, frame.Key) protocol.Input { return protocol.Input{} }
func (*site) Rolling(results.Pass) map[string]tasks.Rolling    { return nil }

func (s *site) Machines(frame.Key) []string { return nil }
