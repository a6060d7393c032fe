package load

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// BenchmarkSlices has a prompt task for each second of all Halcyon's 240 streams, with frames of 1 kB and no stand-ins.
// The wait is from a slice's close until a client sees its result. The added wait leaves out the attempt, which is nearly all fetching.
func BenchmarkSlices(b *testing.B) {
	frames, period := sized(60, 3), time.Second
	site := local.SiteShape{Stores: 4, Keepers: 2, Workers: 2, Slots: 2}
	shape := local.Shape{Buffers: 8, Sites: [2]local.SiteShape{site, site}, Ledgers: 1}
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", `wc -l <"$BUTTERFLY_INPUTS"`}}}
	for i := range sized(240, 16) {
		shape.Streams = append(shape.Streams, fmt.Sprintf("s%03d", i))
	}
	info := localtest.Start(b, shape).Info()
	c, err := client.New(info.Connection, "")
	check(b, err)
	check(b, c.StartRun(b.Context(), 1, client.RunSpec{Period: period.String(), Groups: map[string][]string{"all": {"*"}}}))

	began := time.Now().Add(5 * time.Second) // for the workers to arrive
	closes := func(n uint32) time.Time { return began.Add(time.Duration(n) * period) }
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, stream := range shape.Streams {
		sending.Go(func() {
			for n := range uint32(frames) {
				time.Sleep(time.Until(closes(n)))
				if err := c.Send(b.Context(), client.Name{Run: 1, Stream: stream, Frame: n}, make([]byte, 1000), 0); err != nil {
					b.Error(err)
				}
			}
		})
	}
	var waits, added []float64
	for r, err := range c.Follow(b.Context(), 1, client.Prompt, "") {
		if check(b, err); r.Status != client.OK || r.Missing > 0 {
			b.Fatalf("%+v", r)
		}
		wait := time.Since(closes(r.Frame)).Seconds()
		if waits, added = append(waits, wait), append(added, wait-r.WorkSeconds); len(waits) == frames {
			break
		}
	}
	for name, times := range map[string][]float64{"wait": waits, "added": added} {
		b.ReportMetric(slices.Sorted(slices.Values(times))[frames/2], name+"-p50-s")
		b.ReportMetric(slices.Max(times), name+"-max-s")
	}
}
