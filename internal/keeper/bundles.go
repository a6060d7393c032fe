package keeper

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/bundle"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// maxGathered bounds the frames whose bundles are being laid out at once, since each takes a keeper 2.5 kB.
// It is a stream of a full run, and twenty bundles besides.
const maxGathered = 40_000

var everyFrame = frame.Range{To: frame.MaxN + 1}

// routeBundles serves a run's bundles. The run's own collection does not list them, or a tool that copies it would get each frame twice.
func (k *keeper) routeBundles() {
	const bundles, one = "/v1/runs/{run}/bundles", "/v1/runs/{run}/bundles/{stream}/{bundle}"
	k.report("GET "+bundles, k.viewReady, k.confirming(onFrames), k.listBundles)
	k.collection(bundles, onFrames, func(ctx context.Context, t target) ([]entry, error) {
		run, err := k.bundledRun(ctx, t.Run)
		return collections(run.Streams), err
	})
	k.collection(bundles+"/{stream}", onFrames, func(ctx context.Context, t target) (entries []entry, err error) {
		err = k.gather(ctx, t.Series(), everyFrame, func(g gathered) error {
			for _, c := range g.Cut(int64(k.Config.BundleSize)) {
				entries = append(entries, bundleEntry(c))
			}
			return nil
		})
		return entries, err
	})
	k.handle("GET "+one, auth.Read, k.viewReady, k.redirectToBundle)
	k.handle("OPTIONS "+one, auth.Read, k.viewReady, writeOptions)
	k.handle("PROPFIND "+one, auth.Read, k.viewReady, func(w http.ResponseWriter, r *http.Request, t target) error {
		var e entry
		if err := k.namedBundle(r, t, func(g gathered) error { e = bundleEntry(g.Contents); return nil }); err != nil {
			return err
		}
		return writeProperties(w, r, e, nil)
	})
}

func bundleEntry(c bundle.Contents) entry {
	b := c.Lay()
	return entry{name: b.Name, checksum: b.Name, size: b.Size, modified: c.Run.Opened}
}

// bundledRun describes a run, or says why it has no bundles.
func (k *keeper) bundledRun(ctx context.Context, id uint64) (bundle.Run, error) {
	summary, err := k.summary(id)
	if err != nil {
		return bundle.Run{}, err
	}
	if !summary.Settled || summary.Purged {
		return bundle.Run{}, wire.Errorf(http.StatusConflict, "run %d has no bundles yet: it is open, or has frames that are neither saved nor lost", id)
	}
	record, err := k.withTruePrompt(ctx, id, k.runRecord(id))
	if err != nil {
		return bundle.Run{}, wire.Errorf(http.StatusServiceUnavailable, "the bundles of run %d describe its prompt pass, which only the ledger knows: %v", id, err)
	}
	return bundle.Run{
		Cluster: k.Config.Name, Number: id, Opened: summary.Opened, Period: summary.Period,
		Program: record.Program, Parameters: record.Parameters, OtherKeys: []byte(record.Keys),
		Streams: k.streamsOf(id), Frames: summary.Frames, Corrections: record.Corrections,
	}, nil
}

// A gathered is a range of a stream, as the stores have just listed it.
type gathered struct {
	bundle.Contents
	// holders names the stores that have each frame, those of this site first.
	holders map[uint32][]string
	// extent names exactly the Copies, for a deletion.
	extent inventory.Extent
}

// gather lists a range of a settled stream. It asks both sites' stores, so that it does not matter which site was
// asked, and it fails rather than leave out a frame that has no loss record. Others may be waiting for `use` to return,
// so that must not wait for a client.
func (k *keeper) gather(ctx context.Context, name frame.Series, r frame.Range, use func(gathered) error) error {
	run, err := k.bundledRun(ctx, name.Run)
	if err != nil {
		return err
	}
	if !slices.Contains(run.Streams, name.Stream) {
		return wire.Errorf(http.StatusNotFound, "run %d has no stream %s", name.Run, name.Stream)
	}
	type holding struct {
		store  *cluster.Node
		frames frame.Set
	}
	var holdings []holding
	k.mu.Lock()
	summary, holders := k.view.Summary(name), k.view.Holders(name)
	for _, site := range []string{k.Self.Location, k.Config.OtherSite(k.Self.Location)} {
		for _, h := range holders {
			if h.Location == site && h.Up {
				holdings = append(holdings, holding{h.Node, h.Good()})
			}
		}
	}
	k.mu.Unlock()

	r.To = min(r.To, max(summary.Known, summary.BeyondEnd.End()))
	frames := min(int64(max(r.To, r.From)-r.From), maxGathered)
	if err := k.gathering.Acquire(ctx, frames); err != nil {
		return err
	}
	defer k.gathering.Release(frames)
	g := gathered{Contents: bundle.Contents{Run: run, Stream: name.Stream, Range: r, Lost: losses(summary.Catalog("").Unsaved, r)}, holders: map[uint32][]string{}}
	wanted := frame.Span(0, summary.Known).Union(summary.BeyondEnd).Minus(summary.Lost).Intersect(frame.Span(r.From, r.To))
	for _, h := range holdings {
		for left := h.frames.Intersect(wanted); !left.Empty(); {
			page := left.Lowest(protocol.MaxSelection)
			left = left.Minus(page)
			listed, err := protocol.List.Call(ctx, k.Client, h.store, protocol.Selection{Series: name, Frames: page})
			if err != nil {
				return wire.Errorf(http.StatusServiceUnavailable, "%s did not list its frames: %v", h.store.Name, err)
			}
			for _, c := range listed {
				g.Copies, g.holders[c.Key.N] = append(g.Copies, c), append(g.holders[c.Key.N], h.store.Name)
			}
		}
	}
	g.Copies, g.extent = distinct(name.Stream, g.Copies)
	if absent := wanted.Minus(g.extent.Frames).Union(summary.Doubled.Intersect(wanted).Minus(g.extent.Doubled)); !absent.Empty() {
		return wire.Errorf(http.StatusServiceUnavailable, "frames %.200s of %s are not lost, but no store that answers has them, so their bundles cannot be made now", absent, name)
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

// losses lists the lost frames in a range. Neighbours with one reason are joined, since two sites may have recorded them in different pieces.
func losses(unsaved []client.Gap, r frame.Range) (lost []bundle.Loss) {
	for _, gap := range unsaved {
		l := bundle.Loss{Range: frame.Range{From: max(gap.From, r.From), To: min(gap.To, r.To)}, Reason: gap.Reason}
		if l.Reason == string(inventory.Unreadable) { // which passes with the disk, and must not rename what is archived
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

// bundles lists all of a run's bundles, and names the frames in them.
func (k *keeper) bundles(ctx context.Context, id uint64) (bundles []client.Bundle, frames []inventory.Extent, _ error) {
	run, err := k.bundledRun(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	for _, stream := range run.Streams {
		if err := k.gather(ctx, frame.Series{Run: id, Stream: stream}, everyFrame, func(g gathered) error {
			for _, c := range g.Cut(int64(k.Config.BundleSize)) {
				b := c.Lay()
				bundles = append(bundles, client.Bundle{
					Path: fmt.Sprintf("runs/%d/bundles/%s/%s", id, stream, b.Name), ArchivePath: fmt.Sprintf("%d/%s/%s", id, stream, b.Name),
					Stream: stream, Range: c.Range, Size: b.Size, Adler32: frame.FormatAdler(b.Adler),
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

func (k *keeper) listBundles(w http.ResponseWriter, r *http.Request, t target) (err error) {
	var bundles []client.Bundle
	showingLife(w, func() {
		if err = wire.ReservePatiently(r.Context(), bundlesMemory); err == nil {
			bundles, _, err = k.bundles(r.Context(), t.Run)
		}
	})
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, append([]client.Bundle{}, bundles...))
}

// namedBundle gathers the range that a bundle's name gives, and checks that it still has that name.
func (k *keeper) namedBundle(r *http.Request, t target, use func(gathered) error) error {
	name := r.PathValue("bundle")
	return k.gather(r.Context(), t.Series(), bundle.RangeOf(name), func(g gathered) error {
		if g.From >= g.To || len(g.holders) > bundle.MaxFrames || g.Lay().Name != name {
			return wire.Errorf(http.StatusNotFound, "run %d has no bundle %.200s; if it had, its frames have changed since: list the bundles again", t.Run, name)
		}
		return use(g)
	})
}

func (k *keeper) redirectToBundle(w http.ResponseWriter, r *http.Request, t target) error {
	var to url.URL
	if err := k.namedBundle(r, t, func(g gathered) (err error) { to, err = k.offerBundle(r, g); return err }); err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, to.String(), http.StatusTemporaryRedirect)
	return nil
}

// offerBundle returns a bundle's address at the store of this site that has most of its frames.
func (k *keeper) offerBundle(r *http.Request, g gathered) (to url.URL, _ error) {
	has := map[string]int{}
	for _, stores := range g.holders {
		has[stores[0]]++
	}
	stores := k.mailbox.upStores(k.Config.Select(k.Self.Location, cluster.Store))
	if len(stores) == 0 {
		return to, wire.Errorf(http.StatusServiceUnavailable, "no store of %s answers: ask the other site", k.Self.Location)
	}
	store := slices.MaxFunc(stores, func(a, b *cluster.Node) int { return cmp.Compare(has[a.Name], has[b.Name]) })
	offer := protocol.BundleOffer{Name: r.PathValue("bundle"), Contents: g.Contents, Holders: g.holders, Reader: wire.Bearer(r)}
	ticket, err := protocol.Offer.Call(r.Context(), k.Client, store, offer)
	if err != nil {
		return to, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	return url.URL{Scheme: "https", Host: store.Addr, Path: r.URL.Path, RawQuery: url.Values{"reader": {offer.Reader}, "ticket": {ticket}}.Encode()}, nil
}

// archivedFrames checks that the archive has every bundle of a run, and returns the frames in them.
func (k *keeper) archivedFrames(ctx context.Context, id uint64) ([]inventory.Extent, error) {
	bundles, frames, err := k.bundles(ctx, id)
	if err != nil {
		return nil, err
	}
	var files []bundle.File
	for _, b := range bundles {
		files = append(files, bundle.File{Path: b.ArchivePath, Size: b.Size, Adler32: b.Adler32})
	}
	archive, err := bundle.OpenArchive(*k.Config.Archive)
	if err == nil {
		defer archive.Close()
		err = archive.Check(ctx, files, k.readBack)
	}
	if err != nil {
		return nil, wire.Errorf(http.StatusConflict, "run %d is not safe in the archive at %s: %v", id, k.Config.Archive.URL, err)
	}
	return frames, nil
}

// readBack has one of the site's stores read a file from the archive.
func (k *keeper) readBack(ctx context.Context, req bundle.ReadBack) error {
	stores := k.mailbox.upStores(k.Config.Select(k.Self.Location, cluster.Store))
	if len(stores) == 0 {
		return fmt.Errorf("no store of %s answers, to read it back", k.Self.Location)
	}
	_, err := protocol.ReadBack.Call(ctx, k.Client, stores[rand.N(len(stores))], req)
	return err
}
