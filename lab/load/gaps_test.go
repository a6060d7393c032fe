package load

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// BenchmarkGaps reads a past run that has 500,000 gaps, in each way that there is, while a live run is processed.
// The aim is that no reader delays a live result by over 50 ms.
func BenchmarkGaps(b *testing.B) {
	const streams, past, period = 28, 2, 100 * time.Millisecond
	var everyOther frame.Set
	for n := uint32(1); n < sized[uint32](runFrames, 200); n += 2 {
		everyOther = append(everyOther, frame.Range{From: n, To: n + 1})
	}
	site := local.SiteShape{Stores: 3, Keepers: 1, Workers: 2, Slots: 100}
	h := newHistory(newStage(b, 2, streams, site), everyOther)
	h.addSettled(past)
	h.start(cluster.Ledger)
	h.commit()

	paths := []string{
		"", "../overview?run=2", "2/catalog", "2", "2/passes/prompt", "2/streams/s0000/frames/2/story", "../status", "",
	}
	window := sized(8*time.Second, time.Second)
	r := &run{stage: h.stage, frames: uint32(time.Duration(len(paths)+1) * window / period), period: period}
	r.join(1)
	time.Sleep(time.Until(r.began.Add(window)))
	r.report("warming up")
	for _, path := range paths {
		r.readWhileLive(path, window)
	}

	var run client.Run
	check(b, h.get(h.newReader(), keeper, fmt.Sprint(past), "identity", into(&run)))
	if run.Lost != streams*everyOther.Len() {
		b.Fatalf("the past run reads %+v", run)
	}
}

// readWhileLive reads a path, if there is one, five times a second. It prints the live results' waits, and those of a
// second reader who asks for the live run's catalog all the while.
func (r *run) readWhileLive(path string, window time.Duration) {
	ctx, cancel := context.WithTimeout(r.Context(), window)
	defer cancel()
	poll := func(path string, pause time.Duration) (waits []time.Duration) {
		for reader := r.newReader(); path != "" && clock.Sleep(ctx, pause); {
			began := time.Now()
			if err := r.get(reader, keeper, path, "gzip", discard); err != nil {
				r.Error(err)
			}
			waits = append(waits, time.Since(began))
		}
		return waits
	}
	var past []time.Duration
	var reading sync.WaitGroup
	reading.Go(func() { past = poll(path, 200*time.Millisecond) })
	live := poll("1/catalog", 5*time.Millisecond)
	reading.Wait()
	r.report(fmt.Sprintf("%q took %s; the live catalog %s; so far", path, quantiles(past), quantiles(live)))
}

func discard(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}
