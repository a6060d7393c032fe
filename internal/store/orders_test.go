package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreIsSilentOnlyWhileItHasNoOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var beats atomic.Int64
		open := newOpenOrders()
		go open.beat(t.Context(), func() { beats.Add(1) })
		time.Sleep(time.Minute)
		order := open.begin(t.Context(), 1)
		open.cancel(1, nil) // it stays open until it has its receipt
		time.Sleep(10500 * time.Millisecond)
		if order.Err() == nil {
			t.Error("the order was not called off")
		}
		open.end(1)
		if time.Sleep(time.Minute); beats.Load() != 10 {
			t.Errorf("an order that was open for ten seconds brought %d beats", beats.Load())
		}
	})
}
