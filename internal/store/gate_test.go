package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A network moves 100 MiB a second, and serves its users in turn, as TCP does.
type network struct {
	gate  *gate
	busy  chan struct{}
	moved [link.Classes]atomic.Int64
}

// send moves one transfer, and returns its longest wait at the gate.
func (n *network) send(ctx context.Context, rank link.Rank, size int) (held time.Duration) {
	defer n.gate.watch(rank, true)()
	f := n.gate.begin(ctx, rank)
	defer f.end()
	for size > 0 && ctx.Err() == nil {
		asked := time.Now()
		step := f.step(size)
		held = max(held, time.Since(asked))
		n.busy <- struct{}{}
		time.Sleep(time.Duration(step) * time.Second / (100 * frame.MiB))
		<-n.busy
		n.moved[rank.Class()].Add(int64(step))
		size -= step
	}
	return held
}

// play has so many senders at each rank repeat a transfer of 200 MiB for a minute. It returns each class's MiB/s.
func play(t *testing.T, g *gate, senders map[link.Rank]int) (rates [link.Classes]float64) {
	n := &network{gate: g, busy: make(chan struct{}, 1)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var all sync.WaitGroup
	for rank, count := range senders {
		for range count {
			all.Go(func() {
				for ctx.Err() == nil {
					if held := n.send(ctx, rank, 200*frame.MiB); held > maxHold {
						t.Errorf("a transfer of rank %d moved nothing for %s", rank, held)
					}
				}
			})
		}
	}
	all.Wait()
	for class := range rates {
		rates[class] = float64(n.moved[class].Load()) / frame.MiB / time.Minute.Seconds()
	}
	return rates
}

func TestFramesGetMostOfABusyNetworkAndNoClassStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		senders := map[link.Rank]int{link.First: 8, link.Prompt: 30, link.Backfill: 30, link.Background: 100}
		rates := play(t, newGate(1), senders)
		for class, least := range [link.Classes]float64{67, 10, 1, 1} {
			if rates[class] < least {
				t.Errorf("the classes moved %.1f MiB/s, and class %d should have %.0f", rates, class, least)
			}
		}
	})
}

func TestDownloadsYieldToThePromptPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := play(t, newGate(1), map[link.Rank]int{link.Prompt: 10, link.Background: 100})
		if rates[link.PromptClass] < 75 {
			t.Errorf("the classes moved %.1f MiB/s", rates)
		}
	})
}

// A sagging link makes copies late. The other site keeps the buffers empty, and the stores' own network is idle.
func TestDownloadsGoOnWhileOnlyTheLinkIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(1)
		defer g.watch(link.First, false)()
		stalled := g.begin(t.Context(), link.Background)
		time.Sleep(2 * lateAfter)
		stalled.step(1)
		if rates := play(t, g, map[link.Rank]int{link.Background: 5}); rates[link.BackgroundClass] < 90 {
			t.Errorf("the classes moved %.1f MiB/s", rates)
		}
	})
}

// After a cut of the readout, first copies are late for minutes for want of the link.
func TestThePromptPassReadsOnWhileABufferWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(1)
		defer g.watch(link.First, true)()
		time.Sleep(2 * lateAfter)
		input, began := g.beginInput(t.Context(), link.Prompt), time.Now()
		defer input.end()
		for left := 50 * frame.MiB; left > 0; {
			left -= input.step(left)
		}
		if held := time.Since(began); held > 0 {
			t.Errorf("the read was held for %s", held)
		}
	})
}

// downloadRate is the MiB/s that some downloads get beside three scrubbers, while a filling buffer waits for a copy.
// Each second workers read so many MiB, which takes them so long.
func downloadRate(t *testing.T, downloads, read int, took time.Duration) float64 {
	const lasting = 5 * time.Second
	g := newGate(3)
	defer g.watch(link.First, true)()
	ctx, cancel := context.WithTimeout(t.Context(), 2*lasting)
	defer cancel()
	var all sync.WaitGroup
	var scrubbed, downloaded atomic.Int64
	repeat := func(f *flow, moved *atomic.Int64) {
		defer f.end()
		for ctx.Err() == nil {
			moved.Add(int64(f.step(fullStep)))
			time.Sleep(time.Millisecond)
		}
	}
	all.Go(func() {
		for ; ctx.Err() == nil && read > 0; time.Sleep(time.Second - took) {
			g.nearby.count(1, 0)
			time.Sleep(took)
			g.nearby.count(-1, read*frame.MiB)
		}
	})
	time.Sleep(lasting)
	for range 3 {
		all.Go(func() { repeat(g.begin(ctx, link.Background), &scrubbed) })
	}
	for range downloads {
		all.Go(func() { repeat(g.beginDownload(ctx), &downloaded) })
	}
	all.Wait()
	return float64(downloaded.Load()) / frame.MiB / lasting.Seconds()
}

// Bug 1610. While a site caught up, its idle stores took over five seconds to serve a frame of 200 kB.
func TestDownloadsGetAPartOfWhatIsSpareWhileABufferWaits(t *testing.T) {
	for name, c := range map[string]struct {
		downloads, read int
		took            time.Duration
		least, most     float64
	}{
		"an idle network of 200 MiB/s":     {1, 4, 20 * time.Millisecond, 20, 30},
		"the same, with many downloads":    {48, 4, 20 * time.Millisecond, 20, 30},
		"a busy network of 200 MiB/s":      {48, 180, 900 * time.Millisecond, 0.1, 5},
		"a network that nothing has tried": {48, 0, 0, 0.1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := downloadRate(t, c.downloads, c.read, c.took); got < c.least || got > c.most {
				t.Errorf("%s: downloads got %.2f MiB/s, want %g to %g", name, got, c.least, c.most)
			}
		})
	}
}

// A site that has been cut off has given its workers nothing to read.
func TestAnUnusedNetworkStaysAsQuickAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m nearbyMeter
		m.count(1, 0)
		time.Sleep(10 * time.Millisecond)
		m.count(-1, 2*frame.MiB)
		time.Sleep(2 * time.Hour)
		if got := m.shownSpare() / frame.MiB; got < 195 || got > 205 {
			t.Errorf("%.0f MiB/s are spare, want 200", got)
		}
	})
}
