package passes

import (
	"context"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A stride and a pattern are short for lists of frames and of streams. A pass is recorded with the lists.

// spellOutStride turns a spec's Every into its Frames.
func (m *Manager) spellOutStride(ctx context.Context, run uint64, spec *client.PassSpec) error {
	every := spec.Every
	if spec.Every = nil; every == nil || *every == 1 {
		return nil
	}
	if *every == 0 {
		return wire.Errorf(http.StatusBadRequest, "every must be at least 1")
	}
	among, err := parseRanges(spec.Frames)
	if err == nil && among.Empty() {
		among, err = m.framesOf(ctx, run)
	}
	if err == nil {
		spec.Frames, err = multiples(uint64(*every), among)
	}
	return err
}

// framesOf is the numbers of a run that has ended, if only a moment ago at another keeper.
func (m *Manager) framesOf(ctx context.Context, run uint64) (frame.Set, error) {
	if err := m.watch.UpToDate(ctx, watch.Confirmed(watch.OnResults, run)); err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "cannot tell how long run %d is: %v", run, err)
	}
	if err := m.watch.CheckHeardOf(run); err != nil {
		return nil, err
	}
	record := m.watch.RunRecord(run)
	if !record.Ended {
		return nil, wire.Errorf(http.StatusConflict, "run %d has not ended, so say which frames to sample too", run)
	}
	return m.lineage.OwedTo(run)(""), nil
}

func multiples(of uint64, among frame.Set) (sample frame.Set, _ error) {
	for _, r := range among {
		for n := (uint64(r.From) + of - 1) / of * of; n < uint64(r.To); n += of {
			if len(sample) == client.MaxRanges {
				return nil, wire.Errorf(http.StatusBadRequest,
					"a sample may have %d frames of each stream", client.MaxRanges)
			}
			sample = append(sample, frame.Range{From: uint32(n), To: uint32(n) + 1})
		}
	}
	if sample.Empty() {
		return nil, wire.Errorf(http.StatusBadRequest, "none of the frames %.80s is a multiple of %d", among, of)
	}
	return sample, nil
}

// spellOutStreams matches the patterns among a pass's Streams.
func (m *Manager) spellOutStreams(p *results.Pass) (err error) {
	if slices.ContainsFunc(p.Streams, task.IsWild) {
		if p.Streams, err = task.MatchStreams(p.Streams, m.allGroups(*p)); err != nil {
			return wire.Errorf(http.StatusBadRequest, "in run %d, %w", p.Run, err)
		}
	}
	return nil
}

// allGroups lists the groups that a pass would have over the whole of its run.
func (m *Manager) allGroups(p results.Pass) []string {
	p.Streams, p.Frames, p.Only = nil, nil, nil
	return m.db.PlanOf(p).GroupNames(m.watch.StreamsOf(p.Run))
}
