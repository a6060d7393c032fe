package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// lateBuffers gives a site a debt of some rank, and first copies from four late buffers that can each send so many
// bytes a second.
func lateBuffers(uplink float64, debt Rank) (m *model, buffers []*cluster.Node, firsts []*copyInModel) {
	m = newModel(400*megabyte, 80*megabyte, 4)
	other := &cluster.Node{Name: "store", Location: "ridgeway", Role: cluster.Store}
	for i := range 4 {
		buffers = append(buffers, &cluster.Node{Name: fmt.Sprint("buffer", i), Location: cluster.Readout})
		m.speeds[buffers[i]] = uplink
		m.stores[i].SetScarce(buffers[i], true)
	}
	for i := range 160 {
		firsts = append(firsts, m.add(i%4, buffers[i%4], First, uint32(i), 50*megabyte))
		m.add(i%4, other, debt, uint32(i), 50*megabyte)
	}
	return m, buffers, firsts
}

func leftOf(copies []*copyInModel) (bytes float64) {
	for _, c := range copies {
		bytes += float64(c.left)
	}
	return bytes
}

func TestBackfillGetsWhatLateBuffersLeaveOfTheLinkAndNoMore(t *testing.T) {
	for _, uplink := range []float64{20 * megabyte, 400 * megabyte} {
		m, _, firsts := lateBuffers(uplink, Backfill)
		m.run(6 * time.Second)
		before := leftOf(firsts)
		use := m.run(8 * time.Second)
		ofPossible := (before - leftOf(firsts)) / 8 / min(4*uplink, m.capacity)
		t.Logf("uplinks of %.0f: %.2f of the link, and first copies %.2f of what they could", uplink, use, ofPossible)
		if use < 0.7 || ofPossible < 0.8 {
			t.Fail()
		}
	}
}

// Bug 1440.
func TestABufferIsOutpacedIfItsUplinkIsTheLimitAndNotIfTheLinkIs(t *testing.T) {
	for uplink, want := range map[float64]bool{20 * megabyte: true, 400 * megabyte: false} {
		m, buffers, _ := lateBuffers(uplink, Live) // so that some of it always crosses
		times := 0
		for range 50 {
			if m.run(200 * time.Millisecond); m.stores[0].Outpaced(buffers[0]) {
				times++
			}
		}
		if (times > 25) != want {
			t.Errorf("a buffer that can send %.0f bytes a second was outpaced %d times in 50", uplink, times)
		}
	}
}

// Bug 6581. One stream keeps only one of a store's disks at work, so that the store is not even busy.
func TestAStoreIsBehindIfOneDiskHasAQueueAndNotIfItIsOnlyInUse(t *testing.T) {
	for backlog, want := range map[int64]bool{10 * megabyte: false, 100 * megabyte: true} {
		q := &Queue[int]{Disks: []Disk{{Backlog: backlog, Rate: 100 * megabyte}, {Rate: 100 * megabyte}}}
		for second := range int64(3) {
			q.Report(time.Unix(second, 0))
		}
		if q.Behind(&cluster.Node{}) != want {
			t.Errorf("with %d bytes to write, behind is not %t", backlog, want)
		}
	}
}
