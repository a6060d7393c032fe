package judge

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

func TestEachStepHasTheLimitsThatASiteMostlyNamed(t *testing.T) {
	w := newWorld(t, "")
	for at := sec / 2; at < 40*sec; at += sec {
		var limits []string
		if at > 7*sec && at < 16*sec {
			limits = []string{"link corbel", "workers"}
		}
		if at < 20*sec || at > 30*sec {
			w.extra = append(w.extra,
				history.Event{Gauges: &history.Gauges{Site: "ridgeway", At: epoch.Add(at), Limits: limits}},
				history.Event{Gauges: &history.Gauges{Site: "corbel", At: epoch.Add(at)}})
		}
	}
	const want = "[{0 20 []} {10 20 [link corbel workers]} {20 0 []} {30 20 []}]"
	if got := fmt.Sprint(w.verdict(t).Limits); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
