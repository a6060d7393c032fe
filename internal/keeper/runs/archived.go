package runs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/deletion"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A proofRequest asks a keeper to check a stream in its site's archive, whose credential only that site may have.
type proofRequest struct {
	// Demand is that of the archive, as the asker's map has it.
	Demand   string
	Series   frame.Series
	Manifest frame.Sum
	// Run is how the bundles must describe it.
	Run bundle.Run
	// The archive must have all the Frames, and the very bytes of the Copies, which are those in the stores.
	Frames frame.Set
	Copies []frame.Copy
	// Outputs says that it must also have those of the run's outputs which the cluster file wants there.
	Outputs bool
	// Purges says that the run is about to be purged, so that nothing else would find a loss in time.
	Purges bool
}

// proveArchived answers with all that the archive was found to have.
var proveArchived = wire.Method[proofRequest, inventory.Extent]{
	Name: "prove-archived", Callers: []cluster.Role{cluster.Keeper},
}

// checkArchives checks that every archive of a map has a run, and returns the frames that they were found to have.
func (m *Manager) checkArchives(
	ctx context.Context, config *cluster.Config, run uint64, purges bool,
) ([]inventory.Extent, error) {
	if config.Archive == nil {
		return m.checkSiteArchives(ctx, config, run, purges)
	}
	frames, err := m.archivedFrames(ctx, *config.Archive, run)
	if purges && config.Archive.ProvesTape() && bundle.IsLost(err) {
		// What the tape has given back says nothing of the bundle that an operator puts in that one's place.
		err = errors.Join(err, deletion.NoteSharedTape(ctx, m.db, run,
			deletion.Finding{Deleted: m.db.StoredRun(run).Deletion.At, Lost: true, Problem: err.Error()}))
	}
	if err == nil && len(config.Retention.Archives) > 0 {
		_, err = m.checkSiteArchives(ctx, config, run, purges)
	}
	return frames, err
}

// checkArchivesAgain is the check of a run that is about to be purged.
func (m *Manager) checkArchivesAgain(ctx context.Context, run uint64) error {
	_, err := m.checkArchives(ctx, m.Config.Now(), run, true)
	return err
}

// checkSiteArchives is checkArchives for those under `retention`.
func (m *Manager) checkSiteArchives(
	ctx context.Context, config *cluster.Config, id uint64, purges bool,
) (frames []inventory.Extent, staging error) {
	run, err := m.BundledRun(ctx, id)
	if err != nil {
		return nil, err
	}
	outputs := true // they are checked with the first stream
	for _, stream := range run.Streams {
		req, extent, err := m.toProve(ctx, run, stream)
		if err != nil {
			return nil, err
		}
		if req.Frames.Empty() && run.LengthOf(stream) == 0 { // it has no bundle
			continue
		}
		req.Outputs, req.Purges, outputs = outputs, purges, false
		for _, site := range slices.Sorted(maps.Keys(config.Retention.Archives)) {
			req.Demand = config.Retention.Archives[site].Demand()
			proven, err := m.askForProof(ctx, site, req)
			switch {
			case err == nil:
				extent = extent.Join(proven)
			case wire.Status(err) == http.StatusLocked: // all streams' manifests are to be staged together
				staging = wire.Errorf(http.StatusConflict, "what is to be checked of run %d is on its way from "+
					"tape at %s: delete the run again later", id, site)
			case purges:
				return nil, wire.Errorf(http.StatusConflict, "it is no longer safe in %s's archive: %v", site, err)
			case m.watch.RunRecord(id).Deleted():
				return nil, wire.Errorf(http.StatusConflict, "run %d is not safe in %s's archive: %v. If it was "+
					"never copied, undelete it, and delete it again later", id, site, err)
			default:
				return nil, wire.Errorf(http.StatusConflict, "run %d is not safe in %s's archive: %v. To delete it "+
					"all the same, add --skip-archive-check", id, site, err)
			}
		}
		if !extent.Frames.Empty() {
			frames = append(frames, extent)
		}
	}
	return frames, staging
}

// toProve lists what a deletion would take of a stream, and names the copies that are in the stores.
func (m *Manager) toProve(
	ctx context.Context, run bundle.Run, stream string,
) (req proofRequest, stored inventory.Extent, _ error) {
	req.Run, req.Series = run, frame.Series{Run: run.Number, Stream: stream}
	view := m.watch.Snapshot(run.Number)
	s := view.Summary(req.Series)
	evicted := s.ArchivedHere.Union(s.ArchivedThere)
	for _, h := range view.Holders(req.Series) {
		if h.Up && h.Role == cluster.Store {
			evicted = evicted.Minus(h.Good())
		}
	}
	req.Frames = s.Expected().Union(s.BeyondEnd).Minus(s.Lost)
	inStores := func(*catalog.Summary) frame.Set { return req.Frames.Minus(evicted) }
	err := m.gather(ctx, run, req.Series, EveryFrame, m.Config.Sites[:], inStores, func(g Gathered) error {
		req.Copies, stored = g.Copies, g.extent
		return nil
	})
	return req, stored, err
}

// askForProof goes by the first of a site's keepers that answers.
func (m *Manager) askForProof(ctx context.Context, site string, req proofRequest) (e inventory.Extent, err error) {
	archived := m.watch.RunRecord(req.Series.Run).Retention.Archived[site][req.Series.Stream]
	if absent := req.Frames.Minus(archived.Has()); !absent.Empty() {
		return e, fmt.Errorf("it lacks frames %.200s of %s", absent, req.Series)
	}
	if req.Manifest = archived.Manifest; !archived.Exists() {
		return e, fmt.Errorf("it lacks the bundle that lists the losses of %s", req.Series)
	}
	if site == m.Self.Location {
		return m.prove(ctx, wire.Peer{}, req)
	}
	for _, keeper := range m.Config.Select(site, cluster.Keeper) {
		if e, err = proveArchived.Call(ctx, m.Client, keeper, req); err == nil || wire.Status(err) != 0 {
			return e, err
		}
	}
	return e, fmt.Errorf("no keeper there answers, to check it: %w", err)
}

// prove checks every bundle of a manifest in this site's archive, as an eviction does.
func (m *Manager) prove(ctx context.Context, _ wire.Peer, req proofRequest) (none inventory.Extent, _ error) {
	settings := m.Config.Now().Retention.Archives[m.Self.Location]
	if settings == nil || settings.Demand() != req.Demand {
		return none, wire.Errorf(http.StatusConflict, "the cluster's map has just changed that archive")
	}
	proven, err := m.proveFrames(ctx, req)
	if req.Purges && wire.Status(err) == http.StatusConflict {
		m.AuditArchive(ctx, req.Series)
	}
	// The outputs are staged beside the frames, since a copy that has come from tape stays only for a time.
	if req.Outputs && (err == nil || wire.Status(err) == http.StatusLocked) {
		if err := m.ArchiveOutputs(ctx, req.Series.Run); err != nil {
			return none, unproven(fmt.Errorf("it lacks outputs: %w", err))
		}
	}
	return proven, err
}

func (m *Manager) proveFrames(ctx context.Context, req proofRequest) (none inventory.Extent, _ error) {
	var manifest bundle.Manifest
	archive, err := m.OwnArchive(ctx, req.Series)
	if err == nil {
		manifest, err = archive.Manifest(ctx, req.Series, req.Manifest)
	}
	if err != nil {
		return none, unproven(err)
	}
	absent := req.Frames.Minus(manifest.Frames()).Union(bundle.Contents{Copies: manifest.Lacking(req.Copies)}.Frames())
	if !absent.Empty() {
		return none, wire.Errorf(http.StatusConflict, "it lacks the bytes of frames %.200s of %s", absent, req.Series)
	}
	if !manifest.Restores(req.Run, req.Series.Stream) {
		return none, wire.Errorf(http.StatusConflict, "its bundles of %s do not yet have the run's present end, "+
			"streams and losses", req.Series)
	}
	if err := archive.Check(ctx, manifest.Files(), m.ReadBack); err != nil {
		return none, unproven(err)
	}
	_, proven := distinct(req.Series.Stream, manifest.Copies())
	return proven, nil
}

// unproven tells the asker whether a check has failed, or only waits for the tape.
func unproven(err error) error {
	if errors.Is(err, bundle.ErrStaging) {
		return wire.Errorf(http.StatusLocked, "%v", err)
	}
	return wire.Errorf(http.StatusConflict, "%v", err)
}
