package watch

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Begin is catalog.View.Begin, for a request that may be the first news of its run.
func (w *Watcher) Begin(record inventory.RunRecord) inventory.RunRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.Begin(record)
}

// NextSequence is the Sequence of the next run to be opened.
func (w *Watcher) NextSequence() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hearResults()
	return w.view.NextSequence()
}

// LiveRun is the run that the detector is taking, or else took last.
func (w *Watcher) LiveRun() (run uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view.Live(time.Now())
}

// StreamsOf lists a run's streams, whatever the cluster file says by now.
func (w *Watcher) StreamsOf(run uint64) []string { return w.Snapshot(run).Streams(run) }

// MilliTime turns recorded milliseconds into a time, and 0 into the zero time.
func MilliTime(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

// ErrNoRun is the cause of UnheardOf.
var ErrNoRun = errors.New("has not heard of run")

// CheckHeardOf fails as summary does, without the work of making one.
func (w *Watcher) CheckHeardOf(run uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hearResults()
	if _, version := w.view.Run(run); version == 0 {
		return w.UnheardOf(run)
	}
	return nil
}

// UnheardOf is the answer about a run that this keeper does not know.
func (w *Watcher) UnheardOf(run uint64) error {
	return wire.Errorf(http.StatusNotFound, "%s %w %d", w.Self.Location, ErrNoRun, run)
}

// SpreadRun makes the view's copy of a run's record durable, with any new requests for the ledger: in two locations if
// they can be reached, and in any case on one machine. So every keeper that reaches two locations can confirm it.
func (w *Watcher) SpreadRun(
	ctx context.Context, run uint64, requests ...inventory.RunRequest,
) (heardElsewhere bool, _ error) {
	record := w.RunCopy(run).Queue(requests...)
	records := inventory.Records{Runs: map[uint64]inventory.RunRecord{run: record}}
	sources := slices.DeleteFunc(slices.Clone(w.view.Sources()), func(s *catalog.Source) bool {
		return w.Foreign(s.Node)
	})
	locations := w.inTwoLocations(ctx, sources, func(n *cluster.Node) error {
		_, err := protocol.Note.Call(w.Life, w.Client, n, records)
		return err
	})
	if locations == 0 {
		return false, wire.Errorf(http.StatusServiceUnavailable, "no store or buffer could record run %d", run)
	}
	w.change(func() { w.view.MergeRun(run, record) })
	return locations > 1, nil
}

// QueueElsewhere leaves a request for the ledger with the buffers and the other site's stores, and reports whether one
// of them has it. This site keeps nothing of it. It does not try unless machines of two locations answer.
func (w *Watcher) QueueElsewhere(ctx context.Context, run uint64, request inventory.RunRequest) bool {
	records := inventory.Records{Runs: map[uint64]inventory.RunRecord{run: w.RunCopy(run).Queue(request)}}
	up := slices.DeleteFunc(w.UpSources(), func(s *catalog.Source) bool { return w.Foreign(s.Node) })
	if !slices.ContainsFunc(up, func(s *catalog.Source) bool { return s.Location != up[0].Location }) {
		return false
	}
	elsewhere := slices.DeleteFunc(up, func(s *catalog.Source) bool { return s.Location == w.Self.Location })
	for _, err := range Ask(NodesOf(elsewhere), func(n *cluster.Node) (protocol.Done, error) {
		return protocol.Note.Call(ctx, w.Client, n, records)
	}) {
		if err == nil {
			return true
		}
	}
	return false
}

// ReadRun merges a run's record from two locations into the view. It returns the number of locations that answered,
// but those of a keeper that is not informed count as one.
func (w *Watcher) ReadRun(ctx context.Context, run uint64) int {
	return w.readRunFrom(ctx, run, w.UpSources())
}

func (w *Watcher) readRunFrom(ctx context.Context, run uint64, sources []*catalog.Source) int {
	req := protocol.RunRequest{Run: run, Incarnation: w.incarnation()}
	locations := w.inTwoLocations(ctx, sources, func(n *cluster.Node) error {
		record, err := protocol.ReadRun.Call(ctx, w.Client, n, req)
		if !record.Equal(inventory.RunRecord{}) {
			w.change(func() { w.view.MergeRun(run, record) })
		}
		return err
	})
	if !w.Informed() {
		return min(locations, 1)
	}
	return locations
}

// recall tells a buffer a page of the history of its streams.
func (w *Watcher) recall(ctx context.Context, from wire.Peer, req protocol.RecallRequest) (protocol.Recalled, error) {
	if err := w.AwaitHeard(ctx, OnFrames); err != nil {
		return protocol.Recalled{}, err
	}
	if req.Incarnation.Conflicts(w.incarnation()) || w.Foreign(w.Config.Node(from.Name)) {
		return protocol.Recalled{}, wire.Errorf(http.StatusConflict,
			"%s or this keeper goes by a disk from before the cluster was wiped", from.Name)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var page protocol.Recalled
	if req.HeardWithin > 0 && !w.view.HeardStoresSince(time.Now().Add(-req.HeardWithin)) {
		return page, wire.Errorf(http.StatusServiceUnavailable, "some store has not answered in that time")
	}
	page.Records, page.Before = w.view.History(w.view.StreamsOf(from.Name), req.Before)
	return page, nil
}
