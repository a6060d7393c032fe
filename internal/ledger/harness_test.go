package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// roleVariable turns the test binary into a member.
const roleVariable = "LEDGER_TEST_ROLE"

var roles = map[string]func(context.Context, *node.Node) error{"guarded": Run, "plain": runPlain}

// patience bounds a wait for something that must happen, however busy the machine.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	role := roles[os.Getenv(roleVariable)]
	if role == nil {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	config, err := cluster.Load(os.Args[3]) // ledger --cluster FILE --node NAME
	if err == nil {
		err = node.Run(ctx, node.System, config, os.Args[5], role)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runPlain is etcd as it comes.
func runPlain(ctx context.Context, n *node.Node) error {
	ours, config := etcdConfig(n, nil), embed.NewConfig()
	config.Name, config.Dir, config.LogLevel = ours.Name, ours.DataDir, "error"
	config.InitialCluster = ours.InitialPeerURLsMap.String()
	config.ListenPeerUrls, config.AdvertisePeerUrls = ours.PeerURLs, ours.PeerURLs
	config.ListenClientUrls, config.AdvertiseClientUrls = ours.ClientURLs, ours.ClientURLs
	config.PeerTLSInfo = tlsFiles(n)
	config.ClientTLSInfo = config.PeerTLSInfo
	if _, err := embed.StartEtcd(config); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// A bench is a ledger of real processes, and a record of every write that it acknowledged.
type bench struct {
	*local.Cluster
	t      *testing.T
	client *clientv3.Client // a keeper's at Corbel
	mayEnd sync.Map         // for each member that is expected to stop by itself, a channel that is closed when it has

	mu    sync.Mutex
	next  int
	acked map[string]int64 // the revision of each key
}

func newBench(t *testing.T, role string, perLocation int, beforeStart ...func(*bench)) *bench {
	t.Parallel()
	binary, err := os.Executable()
	check(t, err)
	shape := local.DefaultShape()
	shape.Ledgers = perLocation
	c, err := local.Prepare(t.TempDir(), shape, binary)
	check(t, err)
	b := &bench{Cluster: c, t: t, acked: map[string]int64{}}
	c.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) {
		cmd.Env = append(os.Environ(), roleVariable+"="+role, "GOMAXPROCS=2")
	}
	c.Exited = func(name string, state *os.ProcessState) {
		if ended, ok := b.mayEnd.LoadAndDelete(name); ok {
			close(ended.(chan struct{}))
			return
		}
		t.Errorf("%s ended by itself: %v", name, state)
	}
	t.Cleanup(func() {
		c.Stop()
		for _, name := range b.at("") {
			if log, _ := os.ReadFile(c.LogPath(name)); strings.Contains(string(log), "DATA RACE") {
				t.Errorf("%s:\n%s", name, log)
			} else if t.Failed() {
				t.Logf("%s:\n%s", name, c.LogTail(name))
			}
		}
	})
	if role == "plain" {
		b.client = b.direct("corbel-keeper-0", b.at("")...)
	} else {
		b.client = b.dial(b.node("corbel-keeper-0"))
	}
	for _, prepare := range beforeStart {
		prepare(b)
	}
	b.start(b.at("")...)
	return b
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (b *bench) node(name string) *node.Node {
	config := *b.Config
	n, err := node.New(node.System, &config, name, slog.New(slog.DiscardHandler))
	check(b.t, err)
	b.t.Cleanup(n.Client.Close)
	return n
}

func (b *bench) dial(n *node.Node) *clientv3.Client {
	client, err := Dial(n)
	check(b.t, err)
	b.t.Cleanup(func() { client.Close() })
	return client
}

// tlsFiles names a node's PEM files, as etcd wants them.
func tlsFiles(n *node.Node) transport.TLSInfo {
	dir := filepath.Join(n.Config.Now().Secrets, "nodes", n.Self.Name)
	pair := filepath.Join(dir, "node.pem")
	return transport.TLSInfo{TrustedCAFile: filepath.Join(dir, "ca.pem"), CertFile: pair, KeyFile: pair}
}

// direct is etcd's own client of some members, whatever state they are in.
func (b *bench) direct(as string, members ...string) *clientv3.Client {
	config := clientv3.Config{
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second, DialOptions: []grpc.DialOption{quickRedial}, Logger: zap.NewNop(),
	}
	var err error
	config.TLS, err = tlsFiles(b.node(as)).ClientConfig()
	check(b.t, err)
	for _, name := range members {
		config.Endpoints = append(config.Endpoints, "https://"+b.Config.Node(name).EtcdClient)
	}
	client, err := clientv3.New(config)
	check(b.t, err)
	b.t.Cleanup(func() { client.Close() })
	return client
}

// at names the members at some locations; "" is all of them.
func (b *bench) at(locations ...string) (names []string) {
	for _, location := range locations {
		for _, n := range b.Config.Select(location, cluster.Ledger) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (b *bench) each(names []string, f func(string) error) {
	b.t.Helper()
	for _, name := range names {
		check(b.t, f(name))
	}
}

func (b *bench) start(names ...string) { b.each(names, b.StartNode) }
func (b *bench) kill(names ...string)  { b.each(names, b.Kill) }

func (b *bench) signal(s os.Signal, names ...string) {
	b.each(names, func(name string) error { return b.Signal(name, s) })
}

func (b *bench) data(name string) string { return dataDir(b.Config.Node(name)) }

func (b *bench) wipe(names ...string) {
	b.each(names, func(name string) error { return os.RemoveAll(b.data(name)) })
}

// backUp copies the disks of members that are down, and returns what puts the copies back.
func (b *bench) backUp(names ...string) (rollBack func()) {
	dir := b.t.TempDir()
	b.each(names, func(name string) error { return os.CopyFS(filepath.Join(dir, name), os.DirFS(b.data(name))) })
	return func() {
		b.wipe(names...)
		b.each(names, func(name string) error { return os.Rename(filepath.Join(dir, name), b.data(name)) })
	}
}

func (b *bench) ready(names ...string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), patience)
	defer cancel()
	began := time.Now()
	check(b.t, b.WaitReady(ctx, names...))
	b.t.Logf("%v ready after %.1fs", names, time.Since(began).Seconds())
}

func (b *bench) until(what string, f func(context.Context) bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(b.t.Context(), 5*time.Second)
		ok := f(ctx)
		cancel()
		if ok {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// leader waits until the lead is at the readout, where it belongs.
func (b *bench) leader() (name string) {
	n, members := b.node("corbel-keeper-0"), b.Config.Select(cluster.Readout, cluster.Ledger)
	b.until("a leader at the readout", func(ctx context.Context) bool {
		for i, r := range survey(ctx, n.Client, members, question{}, func(r report) bool { return r.Leads }) {
			if r != nil && r.Leads {
				name = members[i].Name
			}
		}
		return name != ""
	})
	return name
}

// put tries once to write a new key, whose value is its name.
func (b *bench) put(ctx context.Context) bool {
	b.mu.Lock()
	b.next++
	key := fmt.Sprintf("k/%08d", b.next)
	b.mu.Unlock()
	answer, err := b.client.Put(ctx, key, key)
	if err != nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.acked[key] = answer.Header.Revision
	return true
}

func (b *bench) write(count int) {
	b.t.Helper()
	began := time.Now()
	for i := range count {
		b.until("a commit", b.put)
		if i == 0 {
			b.t.Logf("a commit after %.1fs", time.Since(began).Seconds())
		}
	}
}

// load writes in the background until stopped.
func (b *bench) load() (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for clock.Sleep(ctx, 20*time.Millisecond) {
				b.put(ctx)
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

// lost counts the acknowledged writes that a member does not have as they were acknowledged.
func (b *bench) lost(member string) int {
	b.mu.Lock()
	missing := maps.Clone(b.acked)
	b.mu.Unlock()
	client := b.direct("corbel-keeper-0", member)
	b.until("a read at "+member, func(ctx context.Context) bool {
		answer, err := client.Get(ctx, "k/", clientv3.WithPrefix())
		if err != nil {
			return false
		}
		for _, kv := range answer.Kvs {
			if missing[string(kv.Key)] == kv.ModRevision && string(kv.Key) == string(kv.Value) {
				delete(missing, string(kv.Key))
			}
		}
		return true
	})
	return len(missing)
}

// verify demands that every member is back, with every acknowledged write.
func (b *bench) verify() {
	b.t.Helper()
	b.ready(b.at("")...)
	b.write(1)
	for _, name := range b.at("") {
		if lost := b.lost(name); lost > 0 {
			b.t.Errorf("%s has lost %d acknowledged writes", name, lost)
		}
	}
}

// refuses demands that nothing is committed for a time that would allow several elections.
func (b *bench) refuses() {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), 10*time.Second)
	defer cancel()
	for clock.Sleep(ctx, 50*time.Millisecond) {
		if b.put(ctx) {
			b.t.Fatal("a write was committed by members that cannot know what came before")
		}
	}
}
