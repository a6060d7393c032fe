package main

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// An opening is a frame or an output that has been asked for, and whose bytes have yet to be read.
type opening struct {
	name client.Name
	done chan struct{}

	result    client.Result  // of an output
	resultErr error          // why that is not known, or not confirmed
	reader    *client.Reader // nil with --file, and if there is nothing to read
	openErr   error
}

// source is where its bytes are.
func (o *opening) source() client.Name {
	source := o.name
	source.Pass = cmp.Or(o.result.ReplacedIn, source.Pass)
	return source
}

// openAhead gives the openings of some frames in order, and closes each after its turn. While they are small it asks
// for the next few at once, which hides their round trips. A large one would keep a store waiting for its reader.
func (g *getter) openAhead(ctx context.Context, name client.Name, frames frame.Set) iter.Seq[*opening] {
	return func(yield func(*opening) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel() // which hangs up on those that get no turn
		var unconfirmed atomic.Bool
		var queue []*opening
		atOnce := 1
		giveFirst := func() bool {
			o := queue[0]
			<-o.done
			if queue, atOnce = queue[1:], getsAtOnce; o.reader != nil {
				defer o.reader.Close()
				if o.reader.Size > copyPiece {
					atOnce = 1
				}
			}
			return yield(o)
		}
		for name.Frame = range frames.All() {
			for len(queue) >= atOnce {
				if !giveFirst() {
					return
				}
			}
			o := &opening{name: name, done: make(chan struct{})}
			queue = append(queue, o)
			go g.prepare(ctx, o, &unconfirmed)
		}
		for len(queue) > 0 {
			if !giveFirst() {
				return
			}
		}
	}
}

// prepare asks for no more results once one could not be confirmed, since each would cost all the patience.
func (g *getter) prepare(ctx context.Context, o *opening, unconfirmed *atomic.Bool) {
	defer close(o.done)
	if o.name.Pass != "" && !unconfirmed.Load() {
		if o.result, o.resultErr = g.client.Outcome(ctx, o.name); errors.Is(o.resultErr, client.ErrBehind) {
			unconfirmed.Store(true)
		} else if o.resultErr != nil {
			return
		}
	}
	if !o.result.Provisional && g.file == "" {
		o.reader, o.openErr = g.open(ctx, o.source())
	}
}
