package load

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

var (
	floodRate        = flag.Int("rate", 8000, "the frames a second that BenchmarkFlood offers")
	floodConnections = flag.Int("connections", 0, "the most connections that its sender opens; 0 is any number")
	floodCores       = flag.String("cores", "", "the cores of its buffer, its stores and the rest, such as 0-1/2/3")
	profiles         = flag.String("profiles", "", "write CPU profiles of its buffer and a store to this `directory`")
)

// BenchmarkFlood offers a real buffer more small frames than it and four real stores can pass on. Once the
// buffer is full, the frames that it takes are those that it has finished. See journal/bugs/bug-952-too-many-frames.md.
func BenchmarkFlood(b *testing.B) {
	const streams, step = 300, 2 * time.Second
	s := newStageWith(b, 30e6, 1, streams, local.SiteShape{Stores: 2, Keepers: 1})
	clear(s.standIns)
	s.Wrap = keepToCores
	s.start(cluster.Ledger, cluster.Keeper, cluster.Store, cluster.Buffer)
	f := flood{stage: s, sender: s.newReader()}
	transport := f.sender.Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = *floodConnections, 1<<16
	ctx, stop := context.WithCancel(b.Context())
	var puts sync.WaitGroup
	defer puts.Wait()
	defer stop()
	if *profiles != "" {
		for _, name := range []string{"readout-buffer-0", "ridgeway-store-0"} {
			puts.Go(func() { s.profile(name, 9*step, *profiles+"/"+name) })
		}
		time.Sleep(step) // for their connections
	}

	rate, began, sent := sized(*floodRate, 100), time.Now(), 0
	for i := range time.Duration(sized(10, 1)) {
		from := time.Now()
		for ; time.Since(began) < (i+1)*step; time.Sleep(5 * time.Millisecond) {
			for due := int(time.Since(began).Seconds() * float64(rate)); sent < due; sent++ {
				path := fmt.Sprintf("s%04d/frames/%d", sent%streams, sent/streams)
				puts.Go(func() { f.put(ctx, path) })
			}
		}
		each := func(count *atomic.Int64) float64 { return float64(count.Swap(0)) / time.Since(from).Seconds() }
		fmt.Printf("%3.0f s: %.0f taken a second, %.0f refused, %.0f with no answer\n",
			time.Since(began).Seconds(), each(&f.taken), each(&f.refused), each(&f.unanswered))
	}
	fmt.Println(s.usage("readout-buffer-0", "ridgeway-store-0", keeper))
}

func keepToCores(n *cluster.Node, cmd *exec.Cmd) {
	if groups := strings.Split(*floodCores, "/"); len(groups) == 3 {
		cores := cmp.Or(map[cluster.Role]string{cluster.Buffer: groups[0], cluster.Store: groups[1]}[n.Role], groups[2])
		kept := exec.Command("taskset", append([]string{"--cpu-list", cores}, cmd.Args...)...)
		cmd.Path, cmd.Args = kept.Path, kept.Args
	}
}

type flood struct {
	*stage
	sender                     *http.Client
	taken, refused, unanswered atomic.Int64
}

var floodFrame = make([]byte, 4000)

// put sends a frame once, and gives it up after ten seconds.
func (f *flood) put(ctx context.Context, path string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	url := "https://" + f.buffers[0].Addr + "/v1/runs/1/streams/" + path
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(floodFrame))
	check(f.B, err)
	request.Header.Set("Authorization", "Bearer "+f.token)
	answer, err := f.sender.Do(request)
	if err != nil {
		f.unanswered.Add(1)
		return
	}
	defer answer.Body.Close()
	_, _ = io.Copy(io.Discard, answer.Body) // or the connection would be closed
	if answer.StatusCode == http.StatusCreated {
		f.taken.Add(1)
	} else {
		f.refused.Add(1)
	}
}
