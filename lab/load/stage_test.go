package load

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// sized chooses between a benchmark's true size and that of its small case, which -short plays.
func sized[T any](full, small T) T {
	if testing.Short() {
		return small
	}
	return full
}

// A stage is a cluster on loopback. Figures are printed,
// because a benchmark's log is cut off at ten lines.
type stage struct {
	*testing.B
	*local.Cluster
	placement *cluster.Placement
	standIns  map[*cluster.Node]*standIn
	buffers   []*cluster.Node
	token     string
}

func newStage(b *testing.B, buffers, streams int, site local.SiteShape) *stage {
	return newStageWith(b, 270e3, buffers, streams, site) // for BenchmarkShare: ten buffers' 90 s of its frames
}

func newStageWith(b *testing.B, capacity cluster.Size, buffers, streams int, site local.SiteShape) *stage {
	shape := local.Shape{Buffers: buffers, Sites: [2]local.SiteShape{site, site}, Ledgers: 1}
	shape.Capacity = []cluster.Size{capacity}
	shape.Programs = map[string]cluster.Program{frame.Prompt: {Command: []string{"cat"}}}
	for i := range streams {
		shape.Streams = append(shape.Streams, fmt.Sprintf("s%04d", i))
	}
	c, err := local.Prepare(b.TempDir(), shape, localtest.Binary(b))
	check(b, err)
	b.Cleanup(c.Stop)
	// Each node has four processors, and its own share of a busy machine.
	c.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), "GOMAXPROCS=4")
		cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Setsid = false, true
	}
	packs.Clear()
	s := &stage{
		B: b, Cluster: c, placement: c.Config.Placement(), token: c.Info().Token,
		standIns: map[*cluster.Node]*standIn{}, buffers: c.Config.Select("", cluster.Buffer),
	}
	for _, n := range slices.Concat(s.buffers, c.Config.Select("", cluster.Store)) {
		s.standIns[n] = newStandIn(n)
	}
	return s
}

// start starts the stand-ins, and the real processes of some roles.
func (s *stage) start(roles ...cluster.Role) {
	for _, standIn := range s.standIns {
		standIn.start(s.B, s.Config)
	}
	var names []string
	for _, n := range s.Config.Nodes {
		if slices.Contains(roles, n.Role) {
			check(s.B, s.StartNode(n.Name))
			names = append(names, n.Name)
		}
	}
	s.found(names)
	check(s.B, s.WaitReady(s.Context(), names...))
}

// found founds the cluster. Stand-ins have a history already, so for them the ledger is told their incarnation.
func (s *stage) found(running []string) {
	if len(s.standIns) == 0 {
		check(s.B, s.FoundIfNew(s.Context(), nil, running...))
		return
	}
	founding := results.Found(uint64(incarnation)).Then[0]
	_, err := s.dialLedger().Put(s.Context(), s.Config.Name+"/"+founding.Key, string(founding.Value))
	check(s.B, err)
}

// dialLedger reaches the ledger under a keeper's name.
func (s *stage) dialLedger() *clientv3.Client {
	n, err := node.New(node.System, s.Config, keeper, slog.New(slog.DiscardHandler))
	check(s.B, err)
	s.Cleanup(n.Client.Close)
	etcd, err := ledger.Dial(n)
	check(s.B, err)
	s.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

// bufferOf finds a stream's buffer. A cluster file lists the streams buffer by buffer.
func (s *stage) bufferOf(stream string) *standIn {
	return s.standIns[s.buffers[s.placement.Index(stream)/len(s.buffers[0].Streams)]]
}

// newReader leaves answers compressed: real readers have processors of their own.
func (s *stage) newReader() *http.Client {
	roots, err := auth.LoadCA(auth.CAPath(s.Config))
	check(s.B, err)
	return &http.Client{
		Transport:     &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func (s *stage) get(reader *http.Client, keeper, path, encoding string, read func(io.Reader) error) error {
	url := "https://" + s.Config.Node(keeper).Addr + filepath.Clean("/v1/runs/"+path)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Accept-Encoding": {encoding}}
	answer, err := reader.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("%s: %s", path, answer.Status)
	}
	return read(answer.Body)
}

func into(v any) func(io.Reader) error {
	return func(r io.Reader) error { return json.NewDecoder(r).Decode(v) }
}

// usage is what processes have used so far, where there is a /proc to say.
func (s *stage) usage(names ...string) (text string) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return ""
	}
	for _, n := range s.Info().Nodes {
		if proc, err := fs.Proc(n.PID); err == nil && slices.Contains(names, n.Name) {
			stat, _ := proc.Stat()
			status, _ := proc.NewStatus()
			text += fmt.Sprintf("%s %.0f CPU s, %d MiB, peak %d; ", n.Name, stat.CPUTime(), status.VmRSS>>20, status.VmHWM>>20)
		}
	}
	if load, err := fs.LoadAvg(); err == nil {
		text += fmt.Sprintf("load %.0f", load.Load1)
	}
	return text
}

func quantiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, worst %v", at(50), at(99), at(100))
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
