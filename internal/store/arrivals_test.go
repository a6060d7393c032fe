package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func TestAStoreRemembersTheStagesOfItsLatestFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		series, closed := frame.Series{Run: 1, Stream: "s"}, time.Now().UnixMilli()
		time.Sleep(5 * time.Second)
		fetch := &turn{began: time.Now(), from: "buffer"}
		time.Sleep(3 * time.Second)
		received := time.Now()
		time.Sleep(time.Second)
		for n := range uint32(maxArrivals + 1) {
			a.note(frame.Copy{Key: series.At(n), Closed: closed}, fetch, received)
			a.note(frame.Copy{Key: series.InPass("prompt").At(n), Closed: closed}, fetch, received)
		}
		kept := []protocol.Arrival{
			{From: "buffer", Queue: 5 * time.Second, Transfer: 3 * time.Second, Sync: time.Second},
		}
		for n, want := range map[uint32][]protocol.Arrival{0: nil, 1: kept, maxArrivals: kept} {
			if got := assert.Must(a.of(t.Context(), wire.Peer{}, series.At(n))); !slices.Equal(got, want) {
				t.Errorf("frame %d: got %v, want %v", n, got, want)
			}
		}
	})
}

func BenchmarkArrivals(b *testing.B) {
	var a arrivals
	c, fetch := frame.Copy{Key: frame.Series{Run: 1, Stream: "s"}.At(0)}, &turn{began: time.Now()}
	b.Run("note", func(b *testing.B) {
		for ; b.Loop(); c.Key.N++ {
			a.note(c, fetch, time.Now())
		}
	})
	b.Run("ask", func(b *testing.B) {
		for b.Loop() {
			assert.Must(a.of(b.Context(), wire.Peer{}, c.Key))
		}
	})
}
