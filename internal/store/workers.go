package store

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A worker may do two things at a store, and each needs the permit of a lease:
// read that lease's inputs, and write its output.

// watched takes the key of a keeper's permits from its Watch.
func (s *store) watched(from wire.Peer, req protocol.WatchRequest) {
	if req.Permits != nil && from.Location == s.Self.Location {
		s.permits.Trust(time.Now(), *req.Permits)
	}
}

// permit opens a worker's token. The status 401 tells the worker to get a new one.
func (s *store) permit(from wire.Peer, token permit.Token) (permit.Permit, error) {
	if from.Location != s.Self.Location {
		return permit.Permit{}, s.forbid(from, "%s is not a worker of %s", from.Name, s.Self.Location)
	}
	p, err := s.permits.Check(time.Now(), token, from.String())
	switch {
	case errors.Is(err, permit.ErrStale):
		return p, wire.Errorf(http.StatusUnauthorized, "%w", err)
	case err != nil:
		return p, s.forbid(from, "%w", err)
	}
	return p, nil
}

// forbid refuses what no honest worker asks for, and tells the operators.
func (s *store) forbid(from wire.Peer, format string, args ...any) error {
	err := wire.Errorf(http.StatusForbidden, format, args...)
	s.metrics.forbidden.Inc()
	s.metrics.forbiddenLog.Do(func() {
		s.Log.Warn("a worker asked for more than its lease allows", "worker", from.String(), "error", err)
	})
	return err
}

// readInput opens an input of a worker's lease.
func (s *store) readInput(ctx context.Context, from wire.Peer, token permit.Token, key frame.Key, sum frame.Sum) (protocol.Source, error) {
	p, err := s.permit(from, token)
	if err != nil {
		return nil, err
	}
	if !p.Reads(key) {
		return nil, s.forbid(from, "%s is not an input of the lease %s", key, p.Attempt)
	}
	rank := link.RankOfOutputs(s.Config.Now(), p.Output.Series())
	source, err := s.readFromDisk(ctx, rank.Class(), key, sum)
	if err != nil {
		return nil, err
	}
	return gatedSource{source, s.gate.beginInput(ctx, rank)}, nil
}

// putOutput keeps the output of a worker's lease.
func (s *store) putOutput(from wire.Peer, token permit.Token, c frame.Copy, body io.Reader) error {
	p, err := s.permit(from, token)
	if err != nil {
		return err
	}
	if !p.Writes(c.Key) || c.Mark != frame.Pending {
		return s.forbid(from, "%s, marked %s, is not the output of the lease %s", c.Key, c.Mark, p.Attempt)
	}
	if c.Size > p.MaxOutput {
		return wire.Errorf(http.StatusRequestEntityTooLarge, "this program's output may have at most %d bytes", p.MaxOutput)
	}
	if err := s.checkOwnersShare(p.OwnersPart, c.Size); err != nil {
		return err
	}
	if !s.outputs.begin(p.Attempt, c) {
		return wire.Errorf(http.StatusConflict, "the lease %s has already sent an output", p.Attempt)
	}
	err = s.keep(c, body)
	s.outputs.end(p.Attempt, err == nil)
	return err
}

// discard deletes outputs that were given up. Nothing else can be deleted in this way.
func (s *store) discard(_ context.Context, _ wire.Peer, req protocol.Selection) (protocol.Done, error) {
	if !req.Series.Discardable() {
		return protocol.Done{}, wire.Errorf(http.StatusForbidden, "%s are not the outputs of a later pass", req.Series)
	}
	copies, err := s.storage.Disk.Select(req.Series, req.Frames)
	if err != nil {
		return protocol.Done{}, err
	}
	return protocol.Done{}, s.storage.Disk.Delete(copies...)
}

func (s *store) forgetDecidedOutputs(ctx context.Context) {
	for clock.Sleep(ctx, permit.Life) {
		s.outputs.sweep(func(c frame.Copy) bool {
			kept, err := s.storage.Find(c.Key, c.Sum)
			return err == nil && kept.Mark == frame.Pending
		})
	}
}

// outputs remembers what each attempt has sent, so that it gets to store one output.
// The zero value remembers none.
type outputs struct {
	mu        sync.Mutex
	byAttempt map[string]*output
}

type output struct {
	frame.Copy
	arriving, kept bool
	decided        bool // at the last sweep
}

// begin reports whether an attempt may send an output now. It may send the same
// one again, since the answer may have been lost, but not twice at a time.
func (o *outputs) begin(attempt string, c frame.Copy) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	sent := o.byAttempt[attempt]
	if sent == nil {
		if o.byAttempt == nil {
			o.byAttempt = map[string]*output{}
		}
		sent = &output{Copy: c}
		o.byAttempt[attempt] = sent
	}
	if sent.arriving || sent.Sum != c.Sum {
		return false
	}
	sent.arriving, sent.decided = true, false
	return true
}

func (o *outputs) end(attempt string, kept bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	sent := o.byAttempt[attempt]
	sent.arriving, sent.kept = false, sent.kept || kept
	if !sent.kept {
		delete(o.byAttempt, attempt)
	}
}

// sweep forgets the outputs that were already decided at the last sweep. Their
// leases ended before that, so their last permits have lapsed.
func (o *outputs) sweep(pending func(frame.Copy) bool) {
	o.mu.Lock()
	all := maps.Clone(o.byAttempt)
	o.mu.Unlock()
	for attempt, sent := range all {
		decided := !pending(sent.Copy) // this may read the disk, so it is outside the lock
		o.mu.Lock()
		if sent.kept && !sent.arriving {
			if decided && sent.decided {
				delete(o.byAttempt, attempt)
			}
			sent.decided = decided
		}
		o.mu.Unlock()
	}
}
