package monitor

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// A survey takes a second, and a hundred readers come within one. Each has changed something just before.
func TestReadersShareASurveyThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &surveyor{turn: make(chan struct{}, 1)}
		var changes, made atomic.Int64
		slow := func() survey {
			made.Add(1)
			defer time.Sleep(time.Second)
			return survey{debt: catalog.Debt{Alone: int(changes.Load())}}
		}
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				if want := int(changes.Add(1)); s.get(slow).debt.Alone < want {
					t.Error("a survey lacks what was known when it was asked for")
				}
			})
			time.Sleep(time.Millisecond)
		}
		if readers.Wait(); made.Load() != 2 {
			t.Errorf("%d surveys were made, where the first reader needs one, and all the rest another", made.Load())
		}
	})
}
