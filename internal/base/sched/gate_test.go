package sched

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAGateHoldsWorkBackWhileOthersWaitForTheProcessorButNotForGood(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var passed atomic.Bool
	var others sync.WaitGroup
	for range 8 {
		others.Go(func() {
			for !passed.Load() {
				runtime.Gosched()
			}
		})
	}
	began := time.Now()
	NewGate().Pass()
	took := time.Since(began)
	passed.Store(true)
	if others.Wait(); took < patience {
		t.Errorf("it passed after %s", took)
	}
}
