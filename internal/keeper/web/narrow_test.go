package web

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
)

func TestAPageOnAPhone(t *testing.T) {
	overview := allWell()
	overview.Runs = []string{"10", "1"}
	overview.Run = &client.Run{Run: 10, Passes: []client.Pass{{Run: 10, Name: "fit", Done: 1199, Complete: true}}}
	keeper, b := newStub(t, overview), newBrowser(t)
	b.do(chromedp.EmulateViewport(390, 800), chromedp.Navigate(keeper.URL+"/#token=secret"))
	b.sees("#passes", "1,199")
	if cut := evaluate[int](b, `(e => e.scrollWidth - e.clientWidth)(document.querySelector('#passes'))`); cut > 0 {
		t.Errorf("the passes lack their last %d pixels", cut) // bug 2232
	}

	keeper.answers.Store("/v1/overview", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
	})
	b.sees("body.stale #stale", "Try another")
	b.enter("#run", "1")
	b.await("a grey page's picker should name the run that it shows", func() bool { // bug 2616
		return b.shows("#lists", "OF RUN 10") && evaluate[string](b, `document.querySelector('#run').value`) == ""
	})
}
