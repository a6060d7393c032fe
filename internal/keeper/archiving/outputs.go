package archiving

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A pass that was copied without some outputs, which may come back, is gone through again after ever longer pauses.
const (
	firstRevisit   = 10 * time.Second
	longestRevisit = 24 * time.Hour
)

// A copiedPass is a pass in some state.
type copiedPass struct {
	run   uint64
	name  string
	state int
}

// stateOf is a checksum of the counts with which a pass's bundles change: a frame that comes late makes a result
// incomplete, and a redo replaces one. The scrub finds any change that these do not show.
func stateOf(r client.Run, p client.Pass, archives []uint64) copiedPass {
	counts := []any{r.Frames, r.Known, r.Saved, r.Lost, p.Done, p.OutputsLost, p.Distrusted, archives}
	for _, other := range r.Passes {
		if other.Redoes != "" {
			counts = append(counts, other.Name, other.Done)
		}
	}
	return copiedPass{r.Run, p.Name, int(checksum(counts...))}
}

// outputsToCopy lists the runs that have passes to copy.
func (s *Service) outputsToCopy(now site) (due []run) {
	if !now.hasArchive {
		return nil
	}
	for _, summary := range slices.Backward(s.progress.Summaries()) {
		copied := s.watch.RunRecord(summary.Run).Retention.Outputs
		passes := slices.DeleteFunc(s.namedPasses(summary), func(p copiedPass) bool {
			return copied[s.Self.Location+"/"+p.name] == p.state || s.awaitsRevisit(p)
		})
		if len(passes) > 0 {
			due = append(due, run{id: summary.Run, passes: passes})
		}
	}
	return due
}

// namedPasses picks the complete passes that the cluster file names, and their redos.
func (s *Service) namedPasses(r client.Run) (passes []copiedPass) {
	archives := []uint64{uint64(s.place())} // outputs follow their run's frames to another archive
	for _, a := range s.watch.RunRecord(r.Run).Retention.Archived[s.Self.Location] {
		if !slices.Contains(archives, a.Identity) {
			archives = append(archives, a.Identity)
		}
	}
	slices.Sort(archives)
	for _, p := range r.Passes {
		if s.names(p) && r.Settled && p.Complete && p.Suspect == 0 {
			passes = append(passes, stateOf(r, p, archives))
		}
	}
	return passes
}

// names reports whether the cluster file wants a pass's outputs in the archive, and nobody has given them up.
func (s *Service) names(p client.Pass) bool {
	return !p.Discarded && s.Config.Now().ArchivesOutputsOf(cmp.Or(p.Redoes, p.Name))
}

func (s *Service) awaitsRevisit(p copiedPass) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.revisits[p].until)
}

func (s *Service) planRevisit(p copiedPass) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause := min(max(2*s.revisits[p].pause, firstRevisit), longestRevisit)
	s.revisits[p] = setback{pause: pause, until: time.Now().Add(pause)}
}

func (s *Service) copyOutputs(ctx context.Context, j *job, r run) error {
	v, err := s.claimedVisit(ctx, j)
	if err != nil {
		return err
	}
	for _, pass := range r.passes {
		err = gravest(err, v.copyPass(ctx, pass))
	}
	return err
}

// checkOutputs copies again whatever the archive lacks of the outputs that it was given. A pass that has come into
// doubt since has no bundles to look for.
func (v *visit) checkOutputs(ctx context.Context, id uint64) error {
	summary, failure := v.progress.Summary(id)
	for _, pass := range v.namedPasses(summary) {
		if _, copied := v.watch.RunRecord(id).Retention.Outputs[v.Self.Location+"/"+pass.name]; !copied {
			continue
		}
		if err := v.copyPass(ctx, pass); wire.Status(err) != http.StatusConflict {
			failure = gravest(failure, err)
		}
	}
	return failure
}

func (v *visit) copyPass(ctx context.Context, pass copiedPass) error {
	groups, err := v.runs.BundledStreams(ctx, pass.run, pass.name)
	var awaited atomic.Int64
	for some := range slices.Chunk(groups, streamsAtOnce) {
		err = gravest(err, inParallel(some, func(group string) error {
			var g runs.Gathered
			name := frame.Series{Run: pass.run, Pass: pass.name, Stream: group}
			keep := func(all runs.Gathered) error { g = all; return nil }
			if err := v.runs.Gather(ctx, name, runs.EveryFrame, keep); err != nil {
				return err
			}
			awaited.Add(int64(g.Awaited))
			all := bundle.Manifest{Bundles: g.Cut(int64(v.Config.Now().BundleSize))}
			return v.shipOutputs(ctx, v.bundles(all, g.Holders))
		}))
	}
	if err != nil {
		return err
	}
	if awaited.Load() > 0 {
		v.planRevisit(pass)
		pass.state = 0
	}
	name := v.Self.Location + "/" + pass.name
	if state, copied := v.watch.RunRecord(pass.run).Retention.Outputs[name]; copied && state == pass.state {
		return nil
	}
	return v.amend(ctx, v.archive.Place(), pass.run, func(record inventory.RunRecord) (inventory.Retention, error) {
		record.Retention.Outputs = with(record.Retention.Outputs, name, pass.state)
		return record.Retention, nil
	})
}

// shipOutputs needs no manifest, since the ledger names every output. It reads back only what it sends, and what
// `verify` or a deletion finds on disk, since outputs can be made again.
func (v *visit) shipOutputs(ctx context.Context, parcels []parcel) error {
	err := v.deliver(ctx, parcels, nil, demand{read: func(p parcel, st bundle.Standing) bool {
		_, sent := v.notes.of(p)
		return st.OnDisk && (sent || v.verifies)
	}})
	if err != nil || !v.deletes {
		return err
	}
	none := func(parcel, bundle.Standing) bool { return false }
	lost, err := v.examine(ctx, parcels, demand{onTape: true, read: none})
	return gravest(lost.cause, err)
}
