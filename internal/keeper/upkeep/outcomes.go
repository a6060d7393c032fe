package upkeep

import (
	"sync"

	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
)

// outcomes are the requests that have ended since the planner last ran. Adding one does not wait for the view's lock.
type outcomes struct {
	mu       sync.Mutex
	finished []finished // bounded by the planner's budgets
}

type finished struct {
	request repair.Request
	failed  bool
}

func (o *outcomes) postFinished(f finished) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished = append(o.finished, f)
}

func (o *outcomes) takeFinished() []finished {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.finished
	o.finished = nil
	return taken
}
