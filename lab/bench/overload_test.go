package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

func TestTallyCountsEachSuccessOnceAndOnlyInItsTime(t *testing.T) {
	count := &tally{from: 10, to: 20, finished: map[history.Key]bool{}}
	for _, r := range []history.Result{
		{Key: history.Key{N: 0}, Got: 9, Status: client.OK},
		{Key: history.Key{N: 1}, Got: 10, Status: client.OK},
		{Key: history.Key{N: 1}, Got: 11, Status: client.OK, OutputLost: true},
		{Key: history.Key{N: 2}, Got: 12, Status: "failed"},
		{Key: history.Key{N: 3}, Got: 20, Status: client.OK},
	} {
		count.Record(history.Event{Result: &r})
	}
	for _, status := range []int{201, 503, 0} {
		count.Record(history.Event{Put: &history.Put{Exchange: history.Exchange{Sent: 5, Took: 10, Status: status}}})
	}
	if len(count.finished) != 1 || count.taken != 1 {
		t.Errorf("finished %v, and %d taken", count.finished, count.taken)
	}
}

func TestOverloadSaysWhenTheClusterDoesNotStart(t *testing.T) {
	_, err := RunOverload(t.Context(), OverloadOptions{Binary: "false", CPUs: "0", Dir: t.TempDir(), For: time.Minute}, 300)
	if err == nil || !strings.Contains(err.Error(), "did not start") {
		t.Errorf("got %v", err)
	}
}
