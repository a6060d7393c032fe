package buffer

import (
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestOnlyASmallFrameThatFollowsAnotherWaitsForCompany(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		trip, after time.Duration
		size        int64
		waits       time.Duration
	}{
		"small, close behind":  {40 * ms, ms, 4 * frame.KiB, 9 * ms},
		"small, to a far site": {time.Minute, ms, 4 * frame.KiB, longestGathering - ms},
		"small, alone":         {40 * ms, time.Second, 4 * frame.KiB, 0},
		"large":                {40 * ms, ms, frame.MiB, 0},
	} {
		conn := &orderConn{Exchange: protocol.NewOrders(), batch: orderBatch{trip: c.trip}}
		b, now := &buffer{}, time.Now()
		order := func(at time.Time, size int64) time.Duration {
			conn.batch.add(protocol.Order{Number: 1, Take: &protocol.TakeRequest{Size: size}})
			b.gathering = append(b.gathering, conn)
			return b.dispatch(at, time.Hour) % time.Hour
		}
		first, second := order(now, 1), order(now.Add(c.after), c.size)
		if first != 0 || second != c.waits {
			t.Errorf("%s: the orders wait for %v and %v", name, first, second)
		}
		if b.dispatch(now.Add(c.after+c.waits), time.Hour); len(conn.batch.orders)+len(b.gathering) > 0 {
			t.Errorf("%s: the order has not left", name)
		}
	}
}
