package archiving

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// streamsOf lists those of a run's streams that a request names.
func (s *Service) streamsOf(r *http.Request, run uint64) (named []string, _ error) {
	if err := s.watch.CheckHeardOf(run); err != nil {
		return nil, err
	}
	all, patterns := s.watch.StreamsOf(run), r.URL.Query()["stream"]
	if len(patterns) == 0 {
		return all, nil
	}
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(slices.Clone(all), func(stream string) bool {
			return !frame.Matches(pattern, stream)
		})
		if len(matching) == 0 {
			return nil, wire.Errorf(http.StatusBadRequest, "run %d has no stream %.80q", run, pattern)
		}
		named = inventory.Union(named, matching)
	}
	return named, nil
}

// Recall records that some streams are wanted at both sites.
func (s *Service) Recall(w http.ResponseWriter, r *http.Request, t request.Target) error {
	streams, err := s.streamsOf(r, t.Run)
	if err != nil {
		return err
	}
	if len(s.Config.Now().Retention.Archives) == 0 {
		return wire.Errorf(http.StatusConflict, "the cluster file names no archive under `retention`")
	}
	if err := s.command(r.Context(), t.Run, func(kept *inventory.Retention) error {
		recalled, number := map[string]int64{}, s.lastRecall()+1
		maps.Copy(recalled, kept.Recalled)
		for _, stream := range streams {
			recalled[stream] = number
		}
		kept.Recalled = recalled
		return nil
	}); err != nil {
		return err
	}
	return s.GetRecall(w, r, t)
}

// lastRecall is the highest number that the ledger has given one.
func (s *Service) lastRecall() (last int64) {
	for _, record := range s.db.StoredRuns() {
		for _, number := range record.Retention.Recalled {
			last = max(last, number)
		}
	}
	return last
}

// GetRecall counts the frames of some streams that are in an archive, and not yet back.
func (s *Service) GetRecall(w http.ResponseWriter, r *http.Request, t request.Target) error {
	streams, err := s.streamsOf(r, t.Run)
	if err != nil {
		return err
	}
	progress, recalled := client.Recall{Site: s.Self.Location}, s.watch.RunRecord(t.Run).Retention.Recalled
	view := s.watch.Snapshot(t.Run)
	for _, stream := range streams {
		name := frame.Series{Run: t.Run, Stream: stream}
		here, there := view.Archived(name)
		sum := view.Summary(name)
		missing := here.Frames.Union(there.Frames).Minus(sum.Here)
		if progress.Missing += missing.Len(); here.Evicted && here.Spent == recalled[stream] {
			progress.Problem = fmt.Sprintf("recalling run %d: it is evicted, and has not been recalled since", t.Run)
		}
		if !missing.Minus(here.Has()).Minus(there.Has()).Minus(sum.There).Empty() {
			progress.Problem = fmt.Sprintf("recalling run %d: no archive has all of %s", t.Run, stream)
		}
		for _, h := range view.Holders(name) {
			if h.Up && h.Location == view.OtherSite() {
				missing = missing.Minus(h.Good().Minus(sum.EvictedThere))
			}
		}
		progress.Unreadable += missing.Len()
	}
	delay := s.delayOf(t.Run)
	progress.Problem, progress.Waiting = cmp.Or(progress.Problem, delay.Problem), delay.Waiting
	return wire.WriteJSON(w, http.StatusOK, progress)
}

// Pin answers a request to pin a run, or to unpin it.
func (s *Service) Pin(pinned bool) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		p, err := request.PremiseOf(w, r, s.watch, watch.PinOf(t.Run))
		if err := cmp.Or(err, s.watch.CheckHeardOf(t.Run)); err != nil {
			return err
		}
		if err := s.command(r.Context(), t.Run, func(kept *inventory.Retention) error {
			if kept.Pinned != pinned && p.MayBeLate(kept.PinVersion) {
				return request.DemandVersion(w, kept.PinVersion)
			} else if p.HoldsAt(kept.PinVersion) {
				kept.Pinned, kept.PinVersion = pinned, kept.PinVersion+1
			} else if p.Asks || kept.Pinned != pinned {
				return p.Refuse(w, kept.PinVersion)
			}
			return nil
		}); err != nil {
			return err
		}
		s.watch.AnnounceCommand(r.Context(), watch.PinOf(t.Run))
		return s.runs.GetRun(w, r, t)
	}
}

func (s *Service) command(ctx context.Context, run uint64, change func(*inventory.Retention) error) error {
	return s.watch.AmendRun(ctx, run, func(record *inventory.RunRecord) error { return change(&record.Retention) })
}

// CheckArchive checks all of a run that only the site's archive has, as was done before it was evicted.
// Checks take turns, stream by stream, since their bytes count against no reader's limit.
func (s *Service) CheckArchive(w http.ResponseWriter, r *http.Request, t request.Target) error {
	streams, err := s.streamsOf(r, t.Run)
	if err != nil {
		return err
	}
	found := client.ArchiveCheck{Site: s.Self.Location, Intact: map[string]frame.Set{}, Problems: map[string]string{}}
	request.ShowingLife(w, func() { s.verify(r.Context(), t.Run, streams, &found) })
	if err := r.Context().Err(); err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, found)
}

func (s *Service) verify(ctx context.Context, run uint64, streams []string, found *client.ArchiveCheck) {
	s.noteVerifying(run, 1)
	defer s.noteVerifying(run, -1)
	v, unclaimed := s.claimedVisit(ctx, &job{place: s.place()})
	for len(streams) > 0 {
		streams = slices.DeleteFunc(streams, func(stream string) bool {
			name := frame.Series{Run: run, Stream: stream}
			frames, err := s.watch.Snapshot(run).Summary(name).ArchivedHere, unclaimed
			if frames.Empty() {
				return true
			} else if v != nil {
				err = gravest(s.checking.do(ctx, func() error { return v.auditOrFail(ctx, name, thorough) }), err)
			}
			if err == nil {
				found.Intact[stream] = frames
			} else if v == nil || !v.awaits(run, err) {
				found.Problems[stream] = err.Error()
			}
			return err == nil || found.Problems[stream] != ""
		})
		if len(streams) > 0 && !clock.Sleep(ctx, timing.Heartbeat) {
			return
		}
	}
	if unclaimed == nil {
		if err := v.verifyOutputs(ctx, run); err != nil {
			found.OutputsProblem = err.Error()
		}
	}
}

func (v *visit) verifyOutputs(ctx context.Context, run uint64) error {
	for v.verifies = true; ; {
		err := v.checking.do(ctx, func() error { return v.checkOutputs(ctx, run) })
		if !v.awaits(run, err) || !clock.Sleep(ctx, timing.Heartbeat) {
			return err
		}
	}
}

// awaits reports whether a check of a run is to be tried again, as when the archive is fetching a file from tape.
func (v *visit) awaits(run uint64, err error) bool {
	return passing(err) && !v.watch.RunRecord(run).Deleted() && v.archive.Place() == v.place()
}

func (s *Service) noteVerifying(run uint64, more int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verifying[run] += more; s.verifying[run] == 0 {
		delete(s.verifying, run)
	}
}
