package web

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestAStoreThatIsMostlyStoppedIsNamed(t *testing.T) {
	const store = "corbel-store-1"
	b := newBrowser(t)
	c := localtest.Start(t, local.Shape{
		Buffers: 1, Streams: []string{"s000"}, Capacity: []cluster.Size{1e7}, Ledgers: 1,
		Sites:    [2]local.SiteShape{{Stores: 1, Keepers: 1, Workers: 1, Slots: 2}, {Stores: 3, Keepers: 1}},
		Programs: map[string]cluster.Program{client.Prompt: {Command: []string{"cat"}}},
	})
	info := c.Info()
	detector, err := client.New(info.Connection, local.Ridgeway)
	check(t, err)
	defer detector.Close()
	var background sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer background.Wait()
	defer stop()
	background.Go(func() {
		for n := uint32(0); clock.Sleep(ctx, 200*time.Millisecond); n++ { // a frame that fails is only less traffic
			_ = detector.Send(ctx, client.Name{Run: 1, Stream: "s000", Frame: n}, make([]byte, 10_000), hangLimit)
		}
	})
	background.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			_ = c.Signal(store, syscall.SIGSTOP) // the page shows whether it worked
			clock.Sleep(ctx, 900*time.Millisecond)
			_ = c.Signal(store, syscall.SIGCONT)
		}
	})

	b.do(chromedp.Navigate(info.Sites[local.Ridgeway][0] + "/#token=" + info.Token))
	b.sees("#limit.warning", store+" is slow: it is stopped", "What to do")
	b.sees("#machines .slow", "slow", "B/s, queue")
}

func TestThePageShowsEachMachinesTrafficAndEachLinksUse(t *testing.T) {
	overview := allWell()
	health := &overview.Status.Health
	health.Machines = []client.MachineHealth{{Name: "flp-7", Rate: 150e6, Queue: 12}}
	health.Sites[0] = client.SiteHealth{Name: "here", LiveRate: 12e9, BackfillRate: 3e9, LinkCapacity: 20e9}
	keeper, b := newStub(t, overview), newBrowser(t)
	b.do(chromedp.Navigate(keeper.URL + "/#token=secret"))
	b.sees("#machines", "150 MB/s, queue 12")
	b.sees("#rates-now", "Here 15 GB/s, 75% of 20 GB/s")
}
