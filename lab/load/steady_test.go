package load

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halcyon-daq/butterfly/internal/command/local"
)

// The settings of BenchmarkSteady. The first three are BenchmarkYear's too.
var (
	steadyBuffers = flag.Int("buffers", 80, "how many buffers")
	steadyStreams = flag.Int("streams", 240, "how many streams")
	steadyStores  = flag.Int("stores", 16, "the stores of each site")
	steadyKeepers = flag.Int("keepers", 1, "the keepers of each site")
	steadyWorkers = flag.Int("workers", 30, "the workers of each site")
	steadySlots   = flag.Int("slots", 100, "the slots of each worker")
	steadyPeriod  = flag.Duration("period", time.Second, "the time between a stream's frames")
	steadyWork    = flag.Duration("work", 2*time.Second, "the mean time of an attempt")
	keeperProfile = flag.String("keeper-profile", "", "write a keeper's CPU profile to this `file`")
)

// BenchmarkSteady says what keepers and the ledger cost while nothing goes wrong. Its flags vary the cluster.
func BenchmarkSteady(b *testing.B) {
	site := local.SiteShape{
		Stores: sized(*steadyStores, 3), Keepers: *steadyKeepers,
		Workers: sized(*steadyWorkers, 2), Slots: *steadySlots,
	}
	stage := newStage(b, sized(*steadyBuffers, 4), sized(*steadyStreams, 12), site)
	window := sized(20*time.Second, 2*time.Second)
	r := &run{stage: stage, frames: uint32(window * 5 / 2 / *steadyPeriod), period: *steadyPeriod, work: *steadyWork}
	r.begin(1)
	time.Sleep(time.Until(r.began.Add(window)))

	left, before, began := r.report("warming up", keeper), r.cpuSeconds(), time.Now()
	if *keeperProfile != "" {
		r.profile(keeper, window-time.Second, *keeperProfile)
	}
	time.Sleep(time.Until(began.Add(window)))
	after, took := r.cpuSeconds(), time.Since(began).Seconds()
	b.ReportMetric(float64(left-r.report("steady", keeper, corbelKeeper, "readout-ledger-0"))/took, "results/s")
	for role := range after {
		b.ReportMetric((after[role]-before[role])/took, role+"-cores")
	}
	r.timeGet("1")
	r.timeGet("1/catalog")
	r.drain()
}

// cpuSeconds is what the processes of each role have used so far.
func (s *stage) cpuSeconds() map[string]float64 {
	used := map[string]float64{}
	add := func(role string, pid int) {
		if proc, err := procfs.NewProc(pid); err == nil { // a stand-in has no process of its own
			stat, err := proc.Stat()
			check(s.B, err)
			used[role] += stat.CPUTime()
		}
	}
	for _, n := range s.Info().Nodes {
		add(string(s.Config.Node(n.Name).Role), n.PID)
	}
	add("stand-in", os.Getpid())
	return used
}

func (s *stage) awaitListening(name string) {
	for ; s.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		if conn, err := new(net.Dialer).DialContext(s.Context(), "tcp", s.Config.Node(name).Addr); err == nil {
			check(s.B, conn.Close())
			return
		}
	}
}

// profile writes a node's CPU profile to a file.
func (s *stage) profile(name string, length time.Duration, path string) {
	url := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%.0f", s.Config.Node(name).Addr, length.Seconds())
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	check(s.B, err)
	request.Header.Set("Authorization", "Bearer "+s.token)
	answer, err := s.newReader().Do(request)
	check(s.B, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		s.Fatalf("%s: %s", url, answer.Status)
	}
	data, err := io.ReadAll(answer.Body)
	check(s.B, err)
	check(s.B, os.WriteFile(path, data, 0o644))
}

func (s *stage) timeGet(path string) {
	began := time.Now()
	check(s.B, s.get(s.newReader(), keeper, path, "identity", func(body io.Reader) error {
		size, err := io.Copy(io.Discard, body)
		fmt.Printf("GET %s: %d bytes in %v\n", path, size, time.Since(began).Round(time.Millisecond))
		return err
	}))
}
