package resultdb_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// tiny limits take a few hundred results through packs, indexes and the archive.
var tiny = results.Limits{Pack: 8, Index: 3, Recent: 16, Idle: 300 * time.Millisecond}

// A bed is a real etcd of one member, and an archive.
type bed struct {
	testing.TB
	dir     string
	socket  url.URL
	etcd    *embed.Etcd
	direct  *clientv3.Client
	archive resultstest.Archive
}

func newBed(t testing.TB) *bed {
	dir, err := os.MkdirTemp("", "results") // short enough for a socket's path
	check(t, err)
	b := &bed{TB: t, dir: dir, socket: url.URL{Scheme: "unix", Path: filepath.Join(dir, "client")}}
	b.start()
	t.Cleanup(func() {
		b.etcd.Close()
		check(t, os.RemoveAll(dir))
	})
	b.direct = b.client()
	return b
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (b *bed) start() {
	c := embed.NewConfig()
	c.Dir, c.ZapLoggerBuilder = filepath.Join(b.dir, "etcd"), embed.NewZapLoggerBuilder(zap.NewNop())
	c.ListenClientUrls, c.ListenPeerUrls = []url.URL{b.socket}, nil
	c.EnableGRPCGateway = false
	var err error
	b.etcd, err = embed.StartEtcd(c)
	check(b, err)
	<-b.etcd.Server.ReadyNotify()
}

// offline stops etcd for as long as it takes to do something to its directory.
func (b *bed) offline(meanwhile func(dir string)) {
	b.etcd.Close()
	meanwhile(filepath.Join(b.dir, "etcd"))
	b.start()
}

func (b *bed) client() *clientv3.Client {
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{b.socket.String()}, Logger: zap.NewNop()})
	check(b, err)
	b.Cleanup(func() { _ = c.Close() })
	return c
}

func (b *bed) keys(prefix string) int64 {
	resp, err := b.direct.Get(b.Context(), "test/"+prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	check(b, err)
	return resp.Count
}

// A resultDB is a running DB whose link to the ledger can be made to fail.
type resultDB struct {
	*resultdb.DB
	link    *link
	stop    func()
	changed sync.Map // of frame.Series
}

func (b *bed) open(name string) *resultDB {
	return openResultDB(b, filepath.Join(b.dir, name), b.client(), &b.archive, tiny)
}

func openResultDB(b testing.TB, dir string, client *clientv3.Client, archive results.Archive, limits results.Limits) *resultDB {
	check(b, os.MkdirAll(dir, 0o700))
	n := &node.Node{
		Config: cluster.NewLive(&cluster.Config{}), Self: &cluster.Node{Name: filepath.Base(dir), Dir: dir},
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
	k := &resultDB{link: &link{Ledger: resultdb.NewEtcd(client, "test")}}
	var err error
	k.DB, err = resultdb.New(n, k.link, archive, func(s frame.Series) { k.changed.Store(s, true) }, limits)
	check(b, err)
	k.run(b)
	return k
}

func (k *resultDB) run(t testing.TB) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx) })
	k.stop = func() { cancel(); running.Wait() }
	t.Cleanup(k.stop)
}

func (b *bed) loaded(name string) *resultDB {
	k := b.open(name)
	retry(b, k.Problem)
	return k
}

// keeper is a results database that is ready to commit in run 1's prompt pass.
func (b *bed) keeper(name string) *resultDB {
	k := b.loaded(name)
	retry(b, func() error { return k.begin(b.Context(), 1) })
	return k
}

func (k *resultDB) begin(ctx context.Context, run uint64) error {
	_, _, err := k.Begin(ctx, results.Pass{Run: run, Name: frame.Prompt})
	return err
}

var errCut = errors.New("cut off")

type link struct {
	results.Ledger
	cut        atomic.Bool
	unreadable atomic.Bool                                      // packs cannot be read
	write      atomic.Pointer[func(results.Txn) (handled bool)] // if it handles a write, the outcome is unknown
}

func (l *link) Write(ctx context.Context, t results.Txn) (bool, int64, error) {
	if hook := l.write.Load(); l.cut.Load() || hook != nil && (*hook)(t) {
		return false, 0, errCut
	}
	return l.Ledger.Write(ctx, t)
}

func (l *link) Read(ctx context.Context, key string) ([]byte, error) {
	if l.unreadable.Load() {
		return nil, errCut
	}
	return l.Ledger.Read(ctx, key)
}

func (l *link) Follow(ctx context.Context, f results.Follower) error {
	if l.cut.Load() {
		return errCut
	}
	return l.Ledger.Follow(ctx, cuttable{f, l})
}

type cuttable struct {
	results.Follower
	link *link
}

func (c cuttable) Apply(records []results.Record) error {
	if c.link.cut.Load() {
		return errCut
	}
	return c.Follower.Apply(records)
}

func (l *link) Renew(ctx context.Context, session int64) error {
	if l.cut.Load() {
		return errCut
	}
	return l.Ledger.Renew(ctx, session)
}

func (l *link) Revoke(ctx context.Context, session int64) error {
	if l.cut.Load() {
		return errCut
	}
	return l.Ledger.Revoke(ctx, session)
}

func retry(t testing.TB, try func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	retry(t, func() error {
		if !holds() {
			return fmt.Errorf("it never came about that %s", what)
		}
		return nil
	})
}

var series = frame.Series{Run: 1, Pass: frame.Prompt, Stream: "s000"}

// offered is a result as it was offered to the ledger, which has given it a place since.
func offered(r results.Result) results.Result {
	r.Place = 0
	return r
}

func attempt(n uint32, name string) results.Result {
	return results.Result{
		Key: series.At(n), Attempt: name, Site: "corbel", Worker: "w", Sum: frame.SumOf(fmt.Append(nil, n, name)),
		Adler: n, Size: 1000, Closed: 1_800_000_000_000, Committed: 1_800_000_011_000, Work: 10 * time.Second,
	}
}

func (k *resultDB) commit(t testing.TB, r results.Result) (won bool) {
	t.Helper()
	retry(t, func() (err error) {
		won, err = k.Commit(t.Context(), r)
		return err
	})
	return won
}

// fill commits frames one after another, so that each has its own log entry.
func (k *resultDB) fill(t testing.TB, frames frame.Set) {
	t.Helper()
	for n := range frames.All() {
		if !k.commit(t, attempt(n, "first")) {
			t.Fatalf("frame %d lost, with no rival", n)
		}
	}
}

func (k *resultDB) list(t testing.TB, after string) (listed []results.Result, cursors []string) {
	t.Helper()
	check(t, k.List(t.Context(), 1, frame.Prompt, after, false, func(r results.Result, cursor string) error {
		listed, cursors = append(listed, r), append(cursors, cursor)
		return nil
	}))
	return listed, cursors
}

func (k *resultDB) done() frame.Set {
	done, _ := k.Done(series)
	return done
}

// drained waits until every result has left the ledger for the archive.
func (b *bed) drained() {
	b.Helper()
	eventually(b, "all is archived", func() bool {
		return b.keys("m/run/1/prompt/log/")+b.keys("m/run/1/prompt/summary/")+b.keys("packs/") == 0
	})
}
