package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/tasks"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxGathered bounds the frames whose bundles are being laid out at once, since each takes a keeper 2.5 kB.
// It is a stream of a full run, and twenty bundles besides.
const maxGathered = 40_000

// EveryFrame is all of a stream.
var EveryFrame = frame.Range{To: frame.MaxN + 1}

// BundledRun describes a run, or says why it has no bundles.
func (m *Manager) BundledRun(ctx context.Context, id uint64) (bundle.Run, error) {
	summary, err := m.progress.Summary(id)
	if err != nil {
		return bundle.Run{}, err
	}
	settled := summary.Settled || m.watch.Snapshot(id).SettledButForOverdue(id)
	if !settled || summary.Purged {
		return bundle.Run{}, wire.Errorf(http.StatusConflict,
			"run %d has no bundles yet: it is open, or has frames that are neither saved nor lost", id)
	}
	return m.describe(ctx, summary, true)
}

// describe does without the prompt pass's files if they are not yet chosen, unless the description must be final.
func (m *Manager) describe(ctx context.Context, summary client.Run, final bool) (bundle.Run, error) {
	id := summary.Run
	if summary.Queued {
		return bundle.Run{}, wire.Errorf(http.StatusServiceUnavailable,
			"the bundles of run %d describe its opening and its end, which the ledger has yet to confirm", id)
	}
	record, err := m.tasks.WithTruePrompt(ctx, id, m.watch.RunRecord(id))
	if err != nil && (final || !errors.Is(err, tasks.ErrUncalibrated)) {
		return bundle.Run{}, wire.Errorf(http.StatusServiceUnavailable,
			"the bundles of run %d describe its prompt pass, which only the ledger knows: %v", id, err)
	}
	return bundle.Run{
		Cluster: m.Config.Name, Number: id, Opened: summary.Opened, Period: summary.Period,
		Program: record.Program, Parameters: record.Parameters, OtherKeys: []byte(record.Keys),
		Streams: m.watch.StreamsOf(id), Joined: m.joined(id), Frames: summary.Frames, Corrections: record.Corrections,
	}, nil
}

// joined is the length of each stream that a run did not begin with, or that has an extent of its own.
func (m *Manager) joined(id uint64) map[string]uint32 {
	view := m.watch.Snapshot(id)
	record, _ := view.Run(id)
	lengths := map[string]uint32{}
	for _, name := range view.Series(id, "") {
		if _, bounded := record.Bounds[name.Stream]; bounded || record.Joins(name.Stream) {
			lengths[name.Stream] = view.Summary(name).Known
		}
	}
	return lengths
}

// A Gathered is a range of a stream, as the stores have just listed it.
type Gathered struct {
	bundle.Contents
	// Holders names the stores that have each frame, those of this site first.
	Holders map[uint32][]string
	// extent names exactly the Copies, for a deletion.
	extent inventory.Extent
	// Awaited counts the outputs that are left out while they, or what they came from, are out of reach.
	Awaited int
}

// Gather lists a range of a settled stream. It asks both sites' stores, so that it does not matter which site was
// asked, and it fails rather than leave out a frame that is neither lost nor overdue. Others may be waiting for `use`
// to return, so that must not wait for a client.
func (m *Manager) Gather(ctx context.Context, name frame.Series, r frame.Range, use func(Gathered) error) error {
	if !name.Raw() {
		return m.gatherOutputs(ctx, name, r, use)
	}
	run, err := m.BundledRun(ctx, name.Run)
	if err != nil {
		return err
	}
	view := m.watch.Snapshot(name.Run)
	s, overdue := view.Summary(name), view.Overdue(name)
	if !s.ArchivedHere.Union(s.ArchivedThere).Minus(s.Here).Minus(s.There).Empty() {
		return cmp.Or(m.watch.ConfirmArchived(ctx, name.Run), wire.Errorf(http.StatusConflict,
			"%s is archived, and in no store: `butterfly run recall %d` brings it back", name, name.Run))
	}
	notLost := func(s *catalog.Summary) frame.Set {
		return s.Expected().Union(s.BeyondEnd).Minus(s.Lost).Minus(overdue.Minus(s.Here).Minus(s.There))
	}
	sites := []string{m.Self.Location, m.Config.OtherSite(m.Self.Location)}
	return m.gather(ctx, run, name, r, sites, notLost, func(g Gathered) error {
		g.Contents = g.WithUnknown(overdue)
		return use(g)
	})
}

// GatherHere is Gather for some frames that this site's stores have. Their run need not have settled.
func (m *Manager) GatherHere(ctx context.Context, name frame.Series, frames frame.Set) (g Gathered, _ error) {
	summary, err := m.progress.Summary(name.Run)
	if err != nil {
		return g, err
	}
	run, err := m.describe(ctx, summary, false)
	if err != nil {
		return g, err
	}
	these, keep := func(*catalog.Summary) frame.Set { return frames }, func(all Gathered) error { g = all; return nil }
	err = m.gather(ctx, run, name, EveryFrame, []string{m.Self.Location}, these, keep)
	if absent := frames.Minus(g.Frames()); err == nil && !absent.Empty() {
		return Gathered{}, wire.Errorf(http.StatusConflict, "frames %.200s are no longer a part of %s", absent, name)
	}
	return g, err
}

func (m *Manager) gather(
	ctx context.Context, run bundle.Run, name frame.Series, r frame.Range, sites []string,
	pick func(*catalog.Summary) frame.Set, use func(Gathered) error,
) error {
	if !slices.Contains(run.Streams, name.Stream) {
		return wire.Errorf(http.StatusNotFound, "run %d has no stream %s", name.Run, name.Stream)
	}
	type holding struct {
		store  *cluster.Node
		frames frame.Set
	}
	var holdings []holding
	view := m.watch.Snapshot(name.Run)
	summary, holders := view.Summary(name), view.Holders(name)
	for _, site := range sites {
		for _, h := range holders {
			if h.Location == site && h.Up {
				holdings = append(holdings, holding{h.Node, h.Good()})
			}
		}
	}

	r.To = min(r.To, max(summary.Known, summary.BeyondEnd.End()))
	frames := min(int64(max(r.To, r.From)-r.From), maxGathered)
	if err := m.gathering.Acquire(ctx, frames); err != nil {
		return err
	}
	defer m.gathering.Release(frames)
	g := Gathered{
		Contents: bundle.Contents{
			Run: run, Stream: name.Stream, Range: r, Lost: losses(summary.Catalog("").Unsaved, r),
		},
		Holders: map[uint32][]string{},
	}
	wanted := pick(summary).Intersect(frame.Span(r.From, r.To))
	for _, h := range holdings {
		for left := h.frames.Intersect(wanted); !left.Empty(); {
			page := left.Lowest(protocol.MaxSelection)
			left = left.Minus(page)
			listed, err := protocol.List.Call(ctx, m.Client, h.store, protocol.Selection{Series: name, Frames: page})
			if err != nil {
				return wire.Errorf(http.StatusServiceUnavailable, "%s did not list its frames: %v", h.store.Name, err)
			}
			for _, c := range listed {
				g.Copies, g.Holders[c.Key.N] = append(g.Copies, c), append(g.Holders[c.Key.N], h.store.Name)
			}
		}
	}
	g.Copies, g.extent = distinct(name.Stream, g.Copies)
	if absent := wanted.Minus(g.extent.Frames).
		Union(summary.Doubled.Intersect(wanted).Minus(g.extent.Doubled)); !absent.Empty() {
		return wire.Errorf(http.StatusServiceUnavailable,
			"frames %.200s of %s are not lost, but no store that answers has them, so their bundles cannot be made now",
			absent, name)
	}
	return use(g)
}

// distinct keeps one copy of each frame's different bytes, the served ones first. Its extent covers all the copies.
func distinct(stream string, copies []frame.Copy) (kept []frame.Copy, _ inventory.Extent) {
	slices.SortFunc(copies, func(a, b frame.Copy) int { return cmp.Or(cmp.Compare(a.Key.N, b.Key.N), a.Compare(b)) })
	first := 0 // in kept, of the present frame
	for i, c := range copies {
		if i == 0 || copies[i-1].Key != c.Key {
			first = len(kept)
		}
		if !slices.ContainsFunc(kept[first:], func(o frame.Copy) bool { return o.Sum == c.Sum }) {
			kept = append(kept, c)
		}
	}
	return kept, inventory.ExtentOf(stream, copies)
}

// losses lists the lost frames in a range. Neighbours with one reason are joined, since two sites may have recorded
// them in different pieces.
func losses(unsaved []client.Gap, r frame.Range) (lost []bundle.Loss) {
	for _, gap := range unsaved {
		l := bundle.Loss{Range: frame.Range{From: max(gap.From, r.From), To: min(gap.To, r.To)}, Reason: gap.Reason}
		// Which passes with the disk, and must not rename what is archived.
		if l.Reason == string(inventory.Unreadable) {
			l.Reason = string(inventory.Destroyed)
		}
		switch last := len(lost) - 1; {
		case gap.State != client.Lost || l.From >= l.To:
		case last >= 0 && lost[last].To == l.From && lost[last].Reason == l.Reason:
			lost[last].To = l.To
		default:
			lost = append(lost, l)
		}
	}
	return lost
}

// Bundles lists all the bundles of a run, or of one of its passes, and names the raw frames in them.
func (m *Manager) Bundles(
	ctx context.Context, id uint64, pass string,
) (bundles []client.Bundle, frames []inventory.Extent, _ error) {
	streams, err := m.BundledStreams(ctx, id, pass)
	if err != nil {
		return nil, nil, err
	}
	parent := fmt.Sprint("runs/", id)
	if pass != "" {
		parent += "/passes/" + pass
	}
	for _, stream := range streams {
		if err := m.Gather(ctx, frame.Series{Run: id, Pass: pass, Stream: stream}, EveryFrame, func(g Gathered) error {
			for _, c := range g.Cut(int64(m.Config.Now().BundleSize)) {
				f := c.File()
				bundles = append(bundles, client.Bundle{
					Path: path.Join(parent, "bundles", stream, path.Base(f.Path)), ArchivePath: f.Path,
					Stream: stream, Range: c.Range, Size: f.Size, Adler32: f.Adler32,
				})
			}
			if !g.extent.Frames.Empty() {
				frames = append(frames, g.extent)
			}
			return nil
		}); err != nil {
			return nil, nil, err
		}
	}
	return bundles, frames, nil
}

// archivedFrames checks that the archive has every bundle of a run, and returns the frames in them.
func (m *Manager) archivedFrames(ctx context.Context, at cluster.Archive, id uint64) ([]inventory.Extent, error) {
	bundles, frames, err := m.Bundles(ctx, id, "")
	if err != nil {
		return nil, err
	}
	var files []bundle.File
	for _, b := range bundles {
		files = append(files, bundle.File{Path: b.ArchivePath, Size: b.Size, Adler32: b.Adler32})
	}
	archive, err := bundle.OpenArchive(at)
	if err == nil {
		defer archive.Close()
		err = archive.Check(ctx, files, m.ReadBack)
	}
	if err != nil {
		return nil, wire.Errorf(http.StatusConflict, "run %d is not safe in the archive at %s: %w", id, at.URL, err)
	}
	return frames, nil
}

// ReadBack has one of the site's stores read a file from the archive.
func (m *Manager) ReadBack(ctx context.Context, req bundle.ReadBack) error {
	stores := m.watch.UpStores(m.Config.Select(m.Self.Location, cluster.Store))
	if len(stores) == 0 {
		return fmt.Errorf("no store of %s answers, to read it back", m.Self.Location)
	}
	_, err := protocol.ReadBack.Call(ctx, m.Client, stores[rand.N(len(stores))], req)
	if wire.Status(err) == http.StatusGone {
		return fmt.Errorf("%w: %w", bundle.ErrDiffers, err)
	}
	return err
}
