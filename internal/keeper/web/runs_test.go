package web

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// Bugs 1653, 1656 and 1657.
func TestAnOldRunLeadsToItsFailures(t *testing.T) {
	const picky = "if grep -q bad; then echo '" + markup + "' >&2; exit 1; fi"
	b := newBrowser(t)
	c := localtest.Start(t, local.Shape{
		Buffers: 1, Streams: []string{"s000"}, Capacity: []cluster.Size{1e6}, Ledgers: 1,
		Sites: [2]local.SiteShape{{Stores: 1, Keepers: 1, Workers: 1, Slots: 2}, {Stores: 1, Keepers: 1}},
		Programs: map[string]cluster.Program{
			client.Prompt: {Command: []string{"cat"}},
			"picky":       {Command: []string{"sh", "-c", picky}},
		},
	})
	info := c.Info()
	site, err := client.New(info.Connection, local.Ridgeway)
	check(t, err)
	defer site.Close()
	ctx := t.Context()
	for i, length := range []uint32{4, 3, 3, 3, 3} { // the first run loses its last frame
		run := uint64(i + 1)
		persist(t, func() error { return site.StartRun(ctx, run, client.RunSpec{Period: "1s"}) })
		for n, text := range []string{"good", "bad", "good"} {
			check(t, site.Send(ctx, client.Name{Run: run, Stream: "s000", Frame: uint32(n)}, []byte(text), hangLimit))
		}
		persist(t, func() error { return site.EndRun(ctx, run, length) })
	}
	for name, spec := range map[string]client.PassSpec{
		"a": {}, "b": {}, "c": {}, "d": {}, "e": {},
		"trial":  {Program: "picky"},
		"events": {Groups: map[string][]string{"all": {"*"}}, Span: new(uint32(2))},
	} {
		persist(t, func() error { return site.BeginPass(ctx, 1, name, spec) })
	}

	page := info.Sites[local.Ridgeway][0] + "/"
	b.do(chromedp.Navigate(page + "?run=1#token=" + info.Token))
	b.sees("#lists", "OF RUN 1", "never received, as far as", "8 passes", "complete, with 2", "2 ok, 1 failed")
	b.opens(b.clicks("#passes button", "#story li button"), "s000, frame 1", "Saved", "PASS TRIAL", "Failed at", markup)
	b.await("the failure should lead to its log", func() bool {
		b.clicks("#passes button", "#story li button", "#story-body button")()
		return b.shows("#story .log", markup)
	})
	b.enter("#find-stream", "all")
	b.enter("#find-frame", "3")
	b.opens(b.clicks("#find > button"), "all is a group", "PASS EVENTS", "Processed by", "without 1 of its inputs")

	// Bug 3883. The lost frame comes late, and a calibration's frame gets a second content.
	check(t, site.Send(ctx, client.Name{Run: 1, Stream: "s000", Frame: 3}, []byte("late"), hangLimit))
	b.sees("#passes", "not whole, with 2", "all/2 is incomplete", "--redoes events")
	gains := map[string]string{"gains": "runs/3/passes/prompt/streams/s000/frames/0"}
	persist(t, func() error { return site.BeginPass(ctx, 1, "fit", client.PassSpec{Files: gains}) })
	_ = site.Send(ctx, client.Name{Run: 3, Stream: "s000"}, []byte("other"), hangLimit) // it is kept even if refused
	b.sees("#passes", "not whole, with 4", "may be wrong", "accept-doubt")

	b.do(chromedp.Navigate(page + "?run=77"))
	b.sees("#run-state", "has not heard of run 77")
	b.enter("#run", "2")
	b.sees("#lists", "OF RUN 2", "None in run 2", "complete, with 3")
	if address := evaluate[string](b, `location.search`); address != "?run=2" {
		t.Errorf("the address has %q", address)
	}

	check(t, c.Kill("corbel-keeper-0"))
	b.sees("#machines", "1 of 2 keepers up", "corbel-keeper-0 silent for")
	b.sees("#sites", "No keeper at Corbel answers")
}

func TestALongListOfFailuresSaysWhatItLeavesOut(t *testing.T) {
	var f Failures
	for _, group := range []string{"a", "b", "c"} {
		f.Add(group, frame.Span(1, 201), func(task uint32) uint32 { return 10 * task })
	}
	if last := f.Tasks[len(f.Tasks)-1]; len(f.Tasks) != maxFailures || f.More != 300 || last != (Task{"b", 1000}) {
		t.Errorf("it lists %d, up to %v, and has %d more", len(f.Tasks), last, f.More)
	}
}
