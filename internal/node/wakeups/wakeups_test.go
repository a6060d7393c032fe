package wakeups

import (
	"runtime"
	"testing"
	"time"
)

func TestABusyProcessGetsItsProcessorsBack(t *testing.T) {
	const all = 3
	runtime.GOMAXPROCS(all)
	go Run(t.Context())
	await := func(processors int, meanwhile func()) {
		for began := time.Now(); runtime.GOMAXPROCS(0) != processors; meanwhile() {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("the process never had %d processors", processors)
			}
		}
	}
	await(1, func() { time.Sleep(lookEvery) })
	await(all, func() {})
}
