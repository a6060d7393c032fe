package worker

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestSmallFramesComeTogetherAndOnlyIfTheyAreSound(t *testing.T) {
	t.Parallel()
	b := newBench(t, script("cat"), t.TempDir())
	b.shell(t, "")
	var all convoys
	var arrivals []*arrival
	holders := []string{b.site.stores[2].Name, b.site.stores[0].Name, "removed"} // the second corrupts all
	for n := range uint32(300) {
		lease := work.Lease{Key: raw.At(n).InPass("p")}
		job := protocol.Job{Lease: lease, Program: frame.Prompt, Holders: holders[n%3:]}
		arrivals = append(arrivals, b.join(&all, job))
	}
	if b.dispatch(t.Context(), all); len(all) != 6 {
		t.Errorf("they take %d requests", len(all))
	}
	for n, a := range arrivals {
		got, _ := a.take(t.Context())
		if sound := n%3 == 0; sound && string(got) != raw.At(uint32(n)).String() || !sound && got != nil {
			t.Errorf("frame %d came as %q", n, got)
		}
	}
}
