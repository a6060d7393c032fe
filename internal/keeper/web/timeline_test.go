package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halcyon-daq/butterfly/client"
)

func TestTheTimelineShowsAWeek(t *testing.T) {
	overview := allWell()
	overview.Runs, overview.Troubles = []string{"9", "8", "7"}, map[string]Trouble{"7": {Lost: 963, Late: 3970}}
	ago := func(days float64) time.Time {
		return overview.Status.AsOf.Add(-time.Duration(days * 24 * float64(time.Hour)))
	}
	verdict := func(at time.Time, previous, level, text string) client.Event {
		return client.Event{Time: at, Topic: "data", Site: "here", Previous: previous, Level: level, Text: text}
	}
	events := []client.Event{
		{Time: ago(9), Kind: client.RunOpened, Text: "Run 7 was opened"},
		verdict(ago(6.3), client.Fine, client.Warning, "At one site "+markup),
		{Time: ago(6), Kind: client.FramesLost, Text: "Run 7 has lost 963 frames"},
		verdict(ago(5.6), client.Warning, client.Fine, "Safe again"),
		{Time: ago(0), Kind: client.RunEnded, Text: "Run 9 ended"},
	}
	var logged, ledger atomic.Int32
	logged.Store(4)
	keeper := newStub(t, overview)
	keeper.answers.Store("/v1/events", func(w http.ResponseWriter, r *http.Request) {
		cursor := func(e client.Event) string { return fmt.Sprint(ledger.Load(), e.Text) }
		after := r.URL.Query().Get("after")
		last := slices.IndexFunc(events, func(e client.Event) bool { return cursor(e) == after })
		if after != "" && last < 0 {
			http.Error(w, "{}", http.StatusGone)
			return
		}
		for _, e := range events[last+1 : logged.Load()] {
			e.Cursor = cursor(e)
			_ = json.NewEncoder(w).Encode(e)
		}
	})
	b := newBrowser(t)
	b.do(chromedp.Navigate(keeper.URL + "/#token=secret"))
	b.sees("#events", "Run 7 has lost 963 frames", markup+", seen from Here", "Safe again")
	b.sees("#runs", "963", "3,970")
	b.sees("#run", "run 7 · 963 lost · 3,970 late")
	const place = `(m => [m.offsetLeft, m.offsetWidth].map(x => Math.round(10 * x / m.parentNode.offsetWidth)))(
		document.querySelector('#lanes .warning'))`
	if tenths := evaluate[[]int](b, place); !slices.Equal(tenths, []int{1, 1}) || b.shows("#events", "opened") {
		t.Errorf("the outage should begin after a tenth of the week, and last as long, but has %v", tenths)
	}

	ledger.Add(1)
	logged.Add(1)
	b.sees("#events", "Run 9 ended")
	b.click(`#spans [data-hours="720"]`)
	b.sees("#events", "Run 7 was opened")
	if rows := evaluate[int](b, `document.querySelectorAll('#events td:first-child').length`); rows != len(events) {
		t.Errorf("after its cursor was refused, the page lists %d events", rows)
	}
	b.click("#lanes .alarm")
	b.sees("#events", "Up to", "963")
	if b.shows("#events", "Run 9") {
		t.Error("the list has events from after the mark")
	}
}
