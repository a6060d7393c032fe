package leasing

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// claimTimeout outlasts an election. Slots stand empty for a claim until it is answered.
	claimTimeout = 5 * time.Second
	// commitTimeout bounds how long ago an output was last seen on two machines
	// when its commit is sent. The next try checks that again.
	commitTimeout = 10 * time.Second
)

// beginPrompt begins the prompt pass of a run that has frames, unless opening the run has done so.
// Every keeper tries, and the first wins. The wait is counted on this keeper's own clock from
// when its site had a frame, so no wrong clock can shorten it.
func (d *Dispatcher) beginPrompt(ctx context.Context, run uint64) {
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.beginning, run)
	}()
	for first, opening := time.Now(), uint64(0); ; {
		if now := d.resultDB.Control(run, frame.Prompt).Opening; now != opening {
			first, opening = time.Now(), now
		}
		if _, begun := d.resultDB.Pass(run, frame.Prompt); begun {
			return
		}
		chain, opened := d.site.Chain(run)
		if len(chain) == 0 {
			return
		}
		wait := timing.OpenWait(d.node.Config.Now().Deadline)
		if (opened || time.Since(first) >= wait) && d.resultDB.Problem() == nil {
			_, fresh, err := d.resultDB.Begin(ctx, chain[0], chain[1:]...)
			if err == nil && fresh && !opened {
				d.node.Log.Warn("nobody has opened a run, so its prompt pass has begun without parameters", "run", run)
			}
			if err == nil || errors.Is(err, results.ErrForgotten) {
				return
			}
			d.node.Log.Warn("cannot begin the prompt pass yet", "run", run, "error", err)
		}
		if !clock.Sleep(ctx, dispatch.Tick) {
			return
		}
	}
}

func (d *Dispatcher) claim(ctx context.Context, keys []frame.Key) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	won, err := d.resultDB.Claim(ctx, keys)
	if err != nil {
		d.node.Log.Debug("claim failed", "frames", len(keys), "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table.Claimed(time.Now(), keys, won)
	d.stepSoon()
}
