package web

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Bugs 2234 and 2616.
func TestThePageTellsAFramesStateAsItIs(t *testing.T) {
	overview := allWell()
	overview.Run = &client.Run{Run: 1, Passes: []client.Pass{{Run: 1, Name: client.Prompt, State: client.Cancelled}}}
	stream := Stream{Name: "s", Summary: &catalog.Summary{Known: 1}, Cancelled: true}
	overview.Map = NewMap(1, inventory.RunRecord{}, []Stream{stream}, frame.Range{})
	keeper, b := newStub(t, overview), newBrowser(t)
	b.do(chromedp.Navigate(keeper.URL + "/#token=secret"))
	b.sees("#passes", "cancelled")
	x, y := b.find("grey", 0)
	b.do(chromedp.MouseEvent("mouseMoved", x+700, y))
	if b.sees("#tip", "frame 0"); !b.shows("#tip", "cancelled") {
		t.Error("a frame of a cancelled pass is said to wait for its result")
	}

	tell := func(story client.Story, text string) {
		story.Passes = []client.Processing{}
		keeper.answers.Store("/v1/runs/1/streams/s/frames/0/story", story)
		b.enter("#find-stream", "s")
		b.enter("#find-frame", "0")
		b.await("the story should say "+text, func() bool {
			b.clicks("#find > button")()
			return b.shows("#story", text)
		})
	}
	tell(client.Story{State: client.Saved, Copies: []client.Copy{{Node: "dead-0", Unreachable: true}}}, "dead-0")
	if !b.shows("#story h3.warning", "cannot be read") {
		t.Error("a frame that only dead stores have is green")
	}
	tell(client.Story{State: client.Lost, Why: "recorded at 2027-03-15T12:00:00Z", Copies: []client.Copy{}}, "Lost")
	if !b.shows("#story", "Mar 2027") {
		t.Error("a loss's time is not in the browser's zone")
	}

	b.do(chromedp.Navigate(keeper.URL + "/?run=abc"))
	if b.sees("#keeper", "here-0"); !b.shows("#run-state", "abc is not a run's number") {
		t.Error("a mistyped run is not pointed out")
	}
}
