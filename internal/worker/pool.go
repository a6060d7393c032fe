package worker

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

// A worker keeps resident and shared processes between tasks. One that has run a setup says so, and is from then on
// given only tasks with the same parameters and files. So two setups never share a process or a working directory.

const (
	// retireAfter is how long a process is kept without a frame. It outlasts the pause between runs, but a finished
	// pass's memory comes back.
	retireAfter = 30 * time.Minute
	// A program keeps this many idle processes, or twice as many as it can have at work. Only setups make so many.
	minIdleKept = 4
)

// settings gives the environment variables that tell a process of a task's parameters and files.
// Two tasks may share a setup if these are equal.
func (t *task) settings() [2]string {
	files, _ := json.Marshal(t.Files) // strings always encode
	if len(t.Files) == 0 {
		files = []byte("{}")
	}
	_, parameters, _ := strings.Cut(cluster.ParametersVariable(t.Parameters), "=")
	return [2]string{program.SetupVariable + "=" + parameters, program.SetupFilesVariable + "=" + string(files)}
}

// tasksAtOnce is how many tasks of a program this worker has slots for.
func (p *programs) tasksAtOnce(in *installation) int {
	return max(p.node.Self.Slots/max(in.spec.Slots, 1), 1)
}

// runResident gives a task to an idle process, or to a fresh one if there is none or that seems spent.
func (p *programs) runResident(ctx context.Context, in *installation, t *task) ([]byte, error) {
	r := p.takeReady(in, t)
	spent := false
	if r != nil {
		output, err := p.feed(ctx, in.name, r, t)
		if spent = errors.Is(err, errSpent); !spent {
			return output, err
		}
	}
	r, err := p.startResident(in, t)
	if err != nil {
		return nil, err
	}
	output, err := p.feed(ctx, in.name, r, t)
	if spent {
		r.noteSecondOpinion(err)
	}
	return output, err
}

// feed gives a task to a resident process, which is idle afterwards if it is still alive.
func (p *programs) feed(ctx context.Context, name string, r *resident, t *task) ([]byte, error) {
	t.discountWatch(r.process)
	output, err := r.feed(ctx, t, p.maxOutput(name))
	err = r.checkWear(r.checkEnd(t, r.family.Losses(), err))
	t.process, t.log, err = r.process, r.stderr.take(), p.judge(r.process, t, err)
	if t.takeUsage(); !r.alive() || errors.Is(err, errSpent) || errors.Is(err, errMemory) {
		r.stop() // it may have left others behind
		return output, err
	}
	p.putIdle(name, r)
	return output, err
}

// putIdle keeps a process for later tasks. One that is still loading is the last to get one.
func (p *programs) putIdle(name string, r *resident) {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := 0
	if clock.Signalled(r.loaded) {
		place = len(p.idle[name])
	}
	r.idleSince, p.idle[name] = time.Now(), slices.Insert(p.idle[name], place, r)
}

// takeReady is takeIdle. It passes over a process that died or spoke while idle, so that no frame is blamed for that.
func (p *programs) takeReady(in *installation, t *task) *resident {
	r := p.takeIdle(in.name, t)
	for ; r != nil && !(r.ready() && p.fit(in, r.process, t)); r = p.takeIdle(in.name, t) {
		r.stop()
	}
	return r
}

// takeIdle returns nil if the program has no idle process for a task.
func (p *programs) takeIdle(name string, t *task) *resident {
	settings := sync.OnceValue(t.settings)
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, r := range slices.Backward(p.idle[name]) {
		if r.accepts(settings) && slices.Equal(r.share.devices, t.share.devices) {
			p.idle[name] = slices.Delete(p.idle[name], i, i+1)
			return r
		}
	}
	return nil
}

func (p *programs) close() { p.retire(0) }

// retire stops the processes that have been idle for so long, and the longest idle of a program that has too many.
func (p *programs) retire(after time.Duration) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := map[string]int{}
	lastUsedFirst := func(a, b sharedKey) int { return p.shared[b].answered.Compare(p.shared[a].answered) }
	for _, key := range slices.SortedFunc(maps.Keys(p.shared), lastUsedFirst) {
		if h := p.shared[key]; h.frames == 0 {
			if kept[key.program]++; kept[key.program] > minIdleKept || time.Since(h.answered) >= after {
				delete(p.shared, key)
				stopping.Go(h.dismiss)
			}
		}
	}
	for name, idle := range p.idle {
		for len(idle) > 0 && (len(idle) > idle[0].idleKept || time.Since(idle[0].idleSince) >= after) {
			stopping.Go(idle[0].dismiss)
			idle = slices.Delete(idle, 0, 1)
		}
		p.idle[name] = idle
	}
}
