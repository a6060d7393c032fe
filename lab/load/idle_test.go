package load

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// BenchmarkIdle says what a keeper costs while it has only settled runs, and nobody asks. The aim is no more with
// 20,000 runs than with ten.
func BenchmarkIdle(b *testing.B) {
	for _, runs := range []uint64{10, sized[uint64](20_000, 100)} {
		b.Run(fmt.Sprint(runs), func(b *testing.B) { idle(b, runs) })
	}
}

func idle(b *testing.B, runs uint64) {
	const frames, streams = 60, 4
	h := newHistory(newStage(b, 2, streams, local.SiteShape{Stores: 3, Keepers: 1}), frame.Span(0, frames))
	for run := range runs {
		h.addSettled(run + 1)
	}
	h.start(cluster.Ledger)
	h.commit()
	check(b, h.StartNode(keeper))
	check(b, h.WaitReady(b.Context(), keeper))

	// A keeper reviews its settled runs after it has started, at 2,560 series a second.
	time.Sleep(time.Second + time.Duration(runs)*4*time.Millisecond)
	window := sized(2*time.Minute, time.Second) // Go collects garbage this often, even if there is none
	before, began := h.cpuSeconds()[string(cluster.Keeper)], time.Now()
	time.Sleep(window)
	b.ReportMetric((h.cpuSeconds()[string(cluster.Keeper)]-before)/time.Since(began).Seconds(), "cores")
	fmt.Println(h.usage(keeper))
	if *keeperProfile != "" {
		h.profile(keeper, window/2, *keeperProfile)
	}

	var last client.Run
	check(b, h.get(h.newReader(), keeper, fmt.Sprint(runs), "identity", into(&last)))
	if last.Saved != frames*streams || !last.Passes[0].Complete {
		b.Fatalf("the last run reads %+v", last)
	}
}
