package monitor

import (
	"strconv"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/web"
)

// The status keeps a finished run for recentLoss after it has lost frames, as long as that makes no more than
// finishedRuns of them.
const recentLoss, finishedRuns = 7 * 24 * time.Hour, 10

// troubles has the runs that have lost frames or late results, and are not deleted.
type troubles struct {
	mu    sync.Mutex
	byRun map[uint64]trouble
}

type trouble struct {
	web.Trouble
	lastLoss time.Time
}

// note takes in a run that has changed. Only one goroutine at a time may call it.
func (t *troubles) note(run client.Run, lastLoss func(run uint64) time.Time) {
	was := t.of(run.Run)
	now := trouble{web.Trouble{Lost: run.Lost + run.LostBeyondEnd, Late: run.LateResults}, was.lastLoss}
	if now.Lost != was.Lost {
		now.lastLoss = lastLoss(run.Run)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Trouble == (web.Trouble{}) || !run.Deleted.IsZero() {
		delete(t.byRun, run.Run)
	} else {
		t.byRun[run.Run] = now
	}
}

func (t *troubles) of(run uint64) trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byRun[run]
}

// lostLately is the runs with a recent loss.
func (t *troubles) lostLately() map[uint64]bool {
	runs, since := map[uint64]bool{}, clock.Now().Add(-recentLoss)
	t.mu.Lock()
	defer t.mu.Unlock()
	for run, trouble := range t.byRun {
		if trouble.lastLoss.After(since) {
			runs[run] = true
		}
	}
	return runs
}

func (t *troubles) forPage() map[string]web.Trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := make(map[string]web.Trouble, len(t.byRun))
	for run, trouble := range t.byRun {
		all[strconv.FormatUint(run, 10)] = trouble.Trouble
	}
	return all
}
