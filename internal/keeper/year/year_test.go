package year

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
	"github.com/halcyon-daq/butterfly/internal/cluster/local/localtest"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

const (
	keeper  = "ridgeway-keeper-0"
	readers = 900
	phase   = 15 * time.Second
)

func TestMain(m *testing.M) { localtest.Main(m) }

type year struct {
	*testing.B
	*local.Cluster
	placement *cluster.Placement
	standIns  map[*cluster.Node]*standIn
	layouts   map[layout]map[*cluster.Node]frame.Set
	token     string
	readers   []*http.Client // each with a connection of its own
}

// BenchmarkYear sends all 900 readers to one keeper. Production has six.
func BenchmarkYear(b *testing.B) {
	y := newYear(b)
	for _, event := range []string{"start", "restart"} {
		began := time.Now()
		check(b, y.StartNode(keeper))
		check(b, y.WaitReady(b.Context(), keeper))
		y.report(fmt.Sprintf("%s: ready in %.1f s", event, time.Since(began).Seconds()))
		if event == "start" {
			check(b, y.Kill(keeper))
		}
	}
	y.checkAnswers()
	var detector sync.WaitGroup
	detector.Go(y.detect)
	b.Cleanup(detector.Wait)

	streams := y.Config.Streams()
	anyCatalog := func() string { return fmt.Sprintf("%d/catalog", 1+rand.N(runs)) }
	anyFrame := func() string {
		return fmt.Sprintf("%d/streams/%s/frames/%d", 1+rand.N(runs), streams[rand.N(len(streams))], rand.N(runFrames))
	}
	either := func() string { return []func() string{anyCatalog, anyFrame}[rand.N(2)]() }
	y.read("connecting, just after the restart", either)
	y.read("any run's catalog", anyCatalog)
	y.read("any frame", anyFrame)
	y.read("the live run's catalog, with the sag's gaps", func() string { return fmt.Sprint(liveRun, "/catalog") })

	atCorbel := func(do func(*standIn)) (wait func()) {
		var all sync.WaitGroup
		for _, n := range y.Config.Select(local.Corbel, cluster.Store) {
			all.Go(func() { do(y.standIns[n]) })
		}
		return all.Wait
	}
	for _, fault := range []struct {
		name string
		do   func(*standIn)
	}{
		{"Corbel goes away", func(s *standIn) { s.stop() }},
		{"Corbel returns", func(s *standIn) { s.start(b, y.Config) }},
		{"all Corbel's stores restart", func(s *standIn) { s.restart(b, y.Config) }},
	} {
		wait := atCorbel(fault.do)
		y.read(fault.name, either)
		wait()
	}
	y.checkAnswers()
}

func newYear(b *testing.B) *year {
	site := local.SiteShape{Stores: 16, Keepers: 1}
	shape := local.Shape{Buffers: 80, Sites: [2]local.SiteShape{site, site}, Ledgers: 1}
	shape.Programs = map[string]cluster.Program{frame.Prompt: {Command: []string{"cat"}}}
	for i := range 240 {
		shape.Streams = append(shape.Streams, fmt.Sprintf("s%03d", i))
	}
	c, err := local.Prepare(b.TempDir(), shape, localtest.Binary(b))
	check(b, err)
	b.Cleanup(c.Stop)
	y := &year{B: b, Cluster: c, placement: c.Config.Placement(), standIns: map[*cluster.Node]*standIn{}, token: c.Info().Token}

	var members []string
	for _, n := range c.Config.Nodes {
		switch n.Role {
		case cluster.Ledger:
			check(b, c.StartNode(n.Name))
			members = append(members, n.Name)
		case cluster.Buffer, cluster.Store:
			y.standIns[n] = newStandIn(n)
		}
	}
	y.preload()
	for _, s := range y.standIns {
		s.start(b, c.Config)
	}
	check(b, c.WaitReady(b.Context(), members...))
	y.commit(keeper)

	roots, err := auth.LoadCA(auth.CAPath(c.Config))
	check(b, err)
	for range readers {
		y.readers = append(y.readers, &http.Client{
			// The answers are left compressed: real readers have processors of their own.
			Transport:     &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableCompression: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		})
	}
	return y
}

func (y *year) get(reader *http.Client, path, encoding string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(y.Context(), http.MethodGet, "https://"+y.Config.Node(keeper).Addr+"/v1/runs/"+path, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + y.token}, "Accept-Encoding": {encoding}}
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

// checkAnswers makes sure that the keeper is not quick because it knows nothing.
func (y *year) checkAnswers() {
	into := func(v any) func(io.Reader) error {
		return func(r io.Reader) error { return json.NewDecoder(r).Decode(v) }
	}
	var run client.Run
	check(y.B, y.get(y.readers[0], "1", "identity", into(&run)))
	if want := runFrames * len(y.Config.Streams()); run.Saved != want || run.Owed[local.Corbel] != 0 || !run.Passes[0].Complete {
		y.Fatalf("run 1 reads %+v", run)
	}
	var live client.Catalog
	check(y.B, y.get(y.readers[0], fmt.Sprint(liveRun, "/catalog"), "identity", into(&live)))
	if s := live.Streams[0]; len(s.Missing) < len(sagGaps()) || len(s.Unsaved) < len(sagGaps()) {
		y.Fatalf("the sag's gaps read %+v", s)
	}
}

// read has every reader ask once a second. A reader that is kept waiting skips its
// turns, and each counts as a wait until it was free again.
func (y *year) read(name string, path func() string) {
	ctx, cancel := context.WithTimeout(y.Context(), phase)
	defer cancel()
	var mu sync.Mutex
	var waits []time.Duration
	var bytes, failed int64
	var all sync.WaitGroup
	for _, reader := range y.readers {
		all.Go(func() {
			for due := time.Now().Add(rand.N(time.Second)); protocol.Sleep(ctx, time.Until(due)) && ctx.Err() == nil; {
				var size int64
				err := y.get(reader, path(), "gzip", func(r io.Reader) (err error) { size, err = io.Copy(io.Discard, r); return err })
				mu.Lock()
				if bytes += size; err != nil {
					failed++
				}
				for now := time.Now(); due.Before(now); due = due.Add(time.Second) {
					waits = append(waits, now.Sub(due).Round(100*time.Microsecond))
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	n := len(waits)
	y.report(fmt.Sprintf("%s: p50 %v, p99 %v, worst %v, %d B an answer, %d failed", name, waits[n/2], waits[n*99/100], waits[n-1], bytes/int64(n), failed))
}

// report adds what the keeper has used so far, where there is a /proc to say.
func (y *year) report(line string) {
	nodes := y.Info().Nodes
	fs, _ := procfs.NewDefaultFS()
	if proc, err := fs.Proc(nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == keeper })].PID); err == nil {
		stat, _ := proc.Stat()
		status, _ := proc.NewStatus()
		load, _ := fs.LoadAvg()
		line += fmt.Sprintf(" (keeper: %.0f CPU s, %d MiB, peak %d; load %.0f)", stat.CPUTime(), status.VmRSS>>20, status.VmHWM>>20, load.Load1)
	}
	fmt.Println(line) // a benchmark's log is cut off at ten lines
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
