package load

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	keeper  = "ridgeway-keeper-0"
	readers = 900
	phase   = 15 * time.Second
)

var yearRuns = flag.Uint64("runs", 200, "the settled runs of BenchmarkYear and BenchmarkStart")

type year struct {
	*history
	live    uint64         // the last run, which is being taken
	readers []*http.Client // each with a connection of its own
}

// BenchmarkStart times a keeper's start with a year of runs. The aim, with -streams 2400, is 10 s and 2 GB.
func BenchmarkStart(b *testing.B) { newYear(b).startTwice() }

func (y *year) startTwice() {
	for _, event := range []string{"start", "restart"} {
		began := time.Now()
		check(y.B, y.StartNode(keeper))
		if *keeperProfile != "" && event == "start" { // which is then timed too long, if it is quick
			y.awaitListening(keeper)
			y.profile(keeper, phase, *keeperProfile)
		}
		check(y.B, y.WaitReady(y.Context(), keeper))
		fmt.Printf("%s: ready in %.1f s; %s\n", event, time.Since(began).Seconds(), y.usage(keeper))
		if event == "start" {
			check(y.B, y.Kill(keeper))
		}
	}
	y.checkAnswers()
}

// BenchmarkYear sends all 900 readers to one keeper. Production has six.
func BenchmarkYear(b *testing.B) {
	y := newYear(b)
	y.startTwice()
	var detector sync.WaitGroup
	detector.Go(y.detect)
	b.Cleanup(detector.Wait)

	streams := y.Config.Streams()
	anyCatalog := func() string { return fmt.Sprintf("%d/catalog", 1+rand.N(y.live-1)) }
	anyFrame := func() string {
		return fmt.Sprintf(
			"%d/streams/%s/frames/%d",
			1+rand.N(y.live-1),
			streams[rand.N(len(streams))],
			rand.N(runFrames),
		)
	}
	either := func() string { return []func() string{anyCatalog, anyFrame}[rand.N(2)]() }
	y.read("connecting, just after the restart", either)
	y.read("any run's catalog", anyCatalog)
	y.read("any frame", anyFrame)
	y.read("the live run's catalog, with the sag's gaps", func() string { return fmt.Sprint(y.live, "/catalog") })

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
	site := local.SiteShape{Stores: *steadyStores, Keepers: 1}
	stage := newStage(b, sized(*steadyBuffers, 2), sized(*steadyStreams, 4), site)
	y := &year{history: newHistory(stage, frame.Span(0, runFrames)), live: *yearRuns + 1}
	y.preload()
	y.start(cluster.Ledger)
	y.commit()
	for range sized(readers, 10) {
		y.readers = append(y.readers, y.newReader())
	}
	return y
}

// checkAnswers makes sure that the keeper is not quick because it knows nothing.
func (y *year) checkAnswers() {
	var run client.Run
	check(y.B, y.get(y.readers[0], keeper, "1", "identity", into(&run)))
	if want := runFrames * len(y.Config.Streams()); run.Saved != want || run.Owed[local.Corbel] != 0 || !run.Passes[0].Complete {
		y.Fatalf("run 1 reads %+v", run)
	}
	var live client.Catalog
	check(y.B, y.get(y.readers[0], keeper, fmt.Sprint(y.live, "/catalog"), "identity", into(&live)))
	if s := live.Streams[0]; len(s.Missing) < len(sagGaps()) || len(s.Unsaved) < len(sagGaps()) {
		y.Fatalf("the sag's gaps read %+v", s)
	}
}

// read has every reader ask once a second. A reader that is kept waiting skips its
// turns, and each counts as a wait until it was free again.
func (y *year) read(name string, path func() string) {
	ctx, cancel := context.WithTimeout(y.Context(), sized(phase, 2*time.Second))
	defer cancel()
	var mu sync.Mutex
	var waits []time.Duration
	var bytes, failed int64
	var all sync.WaitGroup
	if *keeperProfile != "" {
		all.Go(func() {
			y.profile(keeper, sized(phase, 2*time.Second), *keeperProfile+"."+strings.ReplaceAll(name, " ", "-"))
		})
	}
	for _, reader := range y.readers {
		all.Go(func() {
			for due := time.Now().Add(rand.N(time.Second)); clock.Sleep(ctx, time.Until(due)) && ctx.Err() == nil; {
				var size int64
				err := y.get(reader, keeper, path(), "gzip", func(r io.Reader) (err error) { size, err = io.Copy(io.Discard, r); return err })
				mu.Lock()
				if bytes += size; err != nil {
					failed++
				}
				for now := time.Now(); due.Before(now); due = due.Add(time.Second) {
					waits = append(waits, now.Sub(due))
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	fmt.Printf("%s: %s, %d B an answer, %d failed; %s\n", name, quantiles(waits), bytes/int64(len(waits)), failed, y.usage(keeper))
}
