package web

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// persist repeats a command, which may time out on a busy machine, until it succeeds.
func persist(t *testing.T, command func() error) {
	t.Helper()
	err := command()
	for start := time.Now(); err != nil && time.Since(start) < hangLimit; err = command() {
		time.Sleep(100 * time.Millisecond)
	}
	check(t, err)
}

func TestAShiftWithAnOutage(t *testing.T) {
	b := newBrowser(t)
	c := localtest.Start(t, local.Shape{
		Buffers: 1, Streams: []string{"s000", "s001"}, Capacity: []cluster.Size{1e6}, Ledgers: 1,
		Sites:    [2]local.SiteShape{{Stores: 2, Keepers: 1, Workers: 1, Slots: 2}, {Stores: 1, Keepers: 1}},
		Programs: map[string]cluster.Program{client.Prompt: {Command: []string{"cat"}}},
	})
	info := c.Info()
	detector, err := client.New(info.Connection, local.Ridgeway)
	check(t, err)
	defer detector.Close()
	send := func(from, to uint32) {
		for n := from; n < to; n++ {
			for _, stream := range detector.Streams() {
				check(t, detector.Send(t.Context(), client.Name{Run: 1, Stream: stream, Frame: n}, make([]byte, 50_000), hangLimit))
			}
		}
	}
	corbel := []string{"corbel-store-0", "corbel-keeper-0", "corbel-ledger-0"}
	page := info.Sites[local.Ridgeway][0] + "/"

	// The page is anyone's, and its data is not.
	b.do(chromedp.Navigate(page))
	b.sees("#login", "Paste one")
	b.do(chromedp.SendKeys(chromedp.CSS("#token"), "forged\r"))
	b.sees("#refusal", "refused")
	b.do(chromedp.SendKeys(chromedp.CSS("#token"), info.Token+"\r"))
	check(t, detector.StartRun(t.Context(), 1, client.RunSpec{Period: "1s"}))
	send(0, 5)
	b.sees("#data", "Data is safe", "10 of 10")
	b.sees("#processing", "on time", "No frame is waiting")
	for run := (client.Run{}); run.Known == 0 || run.Owed[local.Corbel] > 0; time.Sleep(100 * time.Millisecond) {
		run, err = detector.Run(t.Context(), 1)
		check(t, err)
	}

	// Five frames fill the pins, and the rest are held.
	for _, name := range corbel {
		check(t, c.Kill(name))
	}
	send(5, 15)
	b.sees("#sites", "Corbel does not answer", "Corbel is owed 20 frames (1.0 MB)")
	b.sees("#data", "Frames are at one site only", "frames held")
	b.sees("#machines", "0 of 1 stores up")
	b.sees("#sites .action", "What to do: Find out whether it is the site or its link")
	runbook := evaluate[string](b, `document.querySelector('#sites a').href`)
	b.sees("#passes", "30 of 30")
	b.find("owed", 1)
	b.opens(func() {
		x, y := b.find("held", 0)
		b.do(chromedp.MouseClickXY(x-5, y-5))
	}, "stream s001, frame 14", "Held", "ridgeway-store-0", "ridgeway-store-1", "Processed by ridgeway-worker-0")

	for _, name := range corbel {
		check(t, c.StartNode(name))
	}
	check(t, detector.EndRun(t.Context(), 1, 17))
	b.sees("#sites", "Both sites are up to date")
	b.sees("#data", "30 of 34", "Run 1 has lost 4 frames")
	b.sees("#losses", "s000 and 1 more", "15–16", "never received")

	// Frames wait beside idle slots.
	check(t, detector.StartRun(t.Context(), 2, client.RunSpec{Period: "1s"}))
	_, err = detector.PausePass(t.Context(), 2, client.Prompt)
	check(t, err)
	check(t, detector.Send(t.Context(), client.Name{Run: 2, Stream: "s001"}, nil, hangLimit))
	b.sees("#workers", "0 of 2 slots busy", "frame 0 of s001", "paused")
	b.sees("#processing", "butterfly where 2 s001 0")

	// A paused keeper closes no connection.
	check(t, c.Signal("ridgeway-keeper-0", syscall.SIGSTOP))
	b.sees("#stale", "does not answer", "old")
	check(t, c.Signal("ridgeway-keeper-0", syscall.SIGCONT))
	b.sees("body:not(.stale) #data", "31 of 35")

	b.do(chromedp.Navigate(runbook))
	b.sees(":target", "SiteSilent")
}

// fullScale is a ten-hour run of 240 streams, in which one frame is lost.
func fullScale(lostStream int, lostFrame uint32) []Stream {
	var streams []Stream
	for i := range 240 {
		s := Stream{Name: fmt.Sprintf("s%03d", i), Summary: &catalog.Summary{Known: 36_000, Saved: frame.Span(0, 36_000)}}
		if i == lostStream {
			s.Lost, s.Saved = frame.SetOf(lostFrame), s.Saved.Without(lostFrame)
		}
		s.AtSite, s.Done = [2]frame.Set{s.Saved, s.Saved}, s.Saved
		streams = append(streams, s)
	}
	return streams
}

func TestOneLostFrameInMillionsIsSeenAndClicked(t *testing.T) {
	overview := allWell()
	overview.Run = &client.Run{Run: 1}
	overview.Map = NewMap(1, inventory.RunRecord{}, fullScale(137, 23_456), frame.Range{})
	keeper := newStub(t, overview)
	keeper.answers.Store("/v1/runs/1/streams/s137/frames/23456/story",
		client.Story{State: client.Lost, Why: markup, Copies: []client.Copy{}, Passes: []client.Processing{}})
	b := newBrowser(t)

	b.do(chromedp.Navigate(keeper.URL + "/#token=secret"))
	for range 2 { // light and dark
		b.opens(func() { b.do(chromedp.MouseClickXY(b.find("bad", 1))) }, "stream s137, frame 23,456", "Lost", markup)
		b.do(chromedp.Click(chromedp.CSS("#theme")))
	}
	if address := evaluate[string](b, `location.href`); strings.Contains(address, "secret") {
		t.Errorf("the token is still in the address: %s", address)
	}
}
