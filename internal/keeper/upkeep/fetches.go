package upkeep

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// fetches are the requests that are bringing frames to the site, so that they can be called off.
type fetches map[frame.Key]*fetch

// A fetch is all the requests for one frame.
type fetch struct {
	wanted   context.Context
	callOff  context.CancelFunc
	requests int
}

// begin gives any request its context.
func (all fetches) begin(ctx context.Context, r repair.Request) context.Context {
	if !r.Kind.Fetches() {
		return ctx
	}
	key := r.Series.At(r.Frames[0].From)
	f := all[key]
	if f == nil {
		f = &fetch{}
		f.wanted, f.callOff = context.WithCancel(ctx)
		all[key] = f
	}
	f.requests++
	return f.wanted
}

// end undoes begin.
func (all fetches) end(r repair.Request) {
	if !r.Kind.Fetches() {
		return
	}
	key := r.Series.At(r.Frames[0].From)
	if all[key].requests--; all[key].requests == 0 {
		all[key].callOff()
		delete(all, key)
	}
}

func (all fetches) callOff(keys []frame.Key) {
	for _, key := range keys {
		all[key].callOff()
	}
}
