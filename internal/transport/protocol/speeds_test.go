package protocol

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestOnlyAStoreThatIsMuchSlowerGoesLastAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabyte = 1_000_000
		var speeds Speeds
		stores := []*cluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		note := func(store int, took time.Duration, bytes int64, done bool) {
			speeds.Note(stores[store], time.Now().Add(-took), bytes, done)
		}
		expect := func(when string, want ...string) {
			t.Helper()
			if got := cluster.Names(speeds.Order(stores)); !slices.Equal(got, want) {
				t.Errorf("%s the order is %v, want %v", when, got, want)
			}
		}
		for range 10 {
			note(2, 500*time.Millisecond, 50*megabyte, true)
			note(0, 7*time.Second, 500*megabyte, true)
			note(1, 50*time.Millisecond, 1000, true)
		}
		expect("with transfers of different sizes", "a", "b", "c")
		note(0, 5*time.Second, 50*megabyte, false)
		expect("after one was given up", "b", "c", "a")
		note(0, time.Millisecond, 50*megabyte, false)
		expect("after another failed at once", "b", "c", "a")
		time.Sleep(speedMemory)
		expect("later", "a", "b", "c")
	})
}
