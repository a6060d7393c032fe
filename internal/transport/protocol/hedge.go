package protocol

import (
	"context"
	"errors"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// maxHedged bounds the stores that are asked at once. If so many are slow, it is
// the caller or its link that is slow, and asking more would make that worse.
const maxHedged = 3

// ErrNoStore is returned when there is no store to ask.
var ErrNoStore = errors.New("no store is up that could do it")

// Hedge tries stores in order until one succeeds. It moves on when one fails, or
// has not answered within patience, without giving that one up.
func Hedge[T any](ctx context.Context, stores []*cluster.Node, patience time.Duration, try func(context.Context, *cluster.Node) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(stores))
	last := outcome{err: ErrNoStore}
	for started, ended := 0, 0; ended < len(stores); {
		var impatient <-chan time.Time
		if started < len(stores) && started-ended < maxHedged {
			store := stores[started]
			go func() {
				value, err := try(ctx, store)
				outcomes <- outcome{value, err}
			}()
			started, impatient = started+1, time.After(patience)
		}
		select {
		case last = <-outcomes:
			ended++
			if last.err == nil {
				return last.value, nil
			}
		case <-impatient:
		}
	}
	return last.value, last.err
}
