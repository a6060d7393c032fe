package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// A statement is an extent on its way to the keepers. Its error is guarded by Sender.mu.
type statement struct {
	run  uint64
	over chan struct{} // closed once it has a final answer, or the Sender is closed
	err  error
}

// StateExtent says where the stream begins in a run, where it ends, or both. It returns at once, and no frame waits
// for it: the Sender repeats it until a keeper has answered, and Flush reports a failure. Each end can be stated once.
// A Sender states no end by itself, since a readout that stops may have failed.
func (s *Sender) StateExtent(run uint64, extent Extent) {
	var own Extent // the caller may use its variables again
	if extent.From != nil {
		own.From = new(*extent.From)
	}
	if extent.To != nil {
		own.To = new(*extent.To)
	}
	made := &statement{run: run, over: make(chan struct{}), err: ErrUnreachable}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.statements = append(s.statements, made)
	go func() {
		defer close(made.over)
		for again := true; again; {
			_, err := s.client.StateExtent(s.alive, run, s.stream, own)
			s.mu.Lock()
			made.err = err
			s.mu.Unlock()
			again = (errors.Is(err, ErrUnreachable) || errors.Is(err, ErrBehind)) && clock.Sleep(s.alive, longPause)
		}
	}()
}

// awaitStatements waits for the extents until the deadline, and reports those that no keeper has accepted.
// Each is reported once, though one that has had no answer is still repeated.
func (s *Sender) awaitStatements(ctx context.Context, deadline time.Time) (failures error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	s.mu.Lock()
	made := s.statements
	s.statements = nil
	s.mu.Unlock()
	for _, each := range made {
		clock.Await(ctx, each.over)
		s.mu.Lock()
		if each.err != nil {
			failure := fmt.Errorf("the extent of %s in run %d has not been stated: %w", s.stream, each.run, each.err)
			failures = errors.Join(failures, failure)
		}
		s.mu.Unlock()
	}
	return failures
}
