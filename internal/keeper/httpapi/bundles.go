package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/runs"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// routeBundles serves a run's bundles. The run's own collection does not list them, or a tool that copies it would get
// each frame twice.
func (a *API) routeBundles() {
	a.routeBundlesAt("/v1/runs/{run}/bundles", watch.OnFrames)
	a.routeBundlesAt("/v1/runs/{run}/passes/{pass}/bundles", watch.OnResults)
}

func (a *API) routeBundlesAt(bundles string, on watch.Basis) {
	one := bundles + "/{stream}/{bundle}"
	a.report("GET "+bundles, on, a.confirming(on), a.listBundles)
	a.collection(bundles, on, func(ctx context.Context, t request.Target) ([]entry, error) {
		streams, err := a.Runs.BundledStreams(ctx, t.Run, t.Pass)
		return collections(streams), err
	})
	a.collection(
		bundles+"/{stream}",
		on,
		func(ctx context.Context, t request.Target) (entries []entry, err error) {
			err = a.Runs.Gather(ctx, t.Series(), runs.EveryFrame, func(g runs.Gathered) error {
				for _, c := range g.Cut(int64(a.Config.Now().BundleSize)) {
					entries = append(entries, bundleEntry(c))
				}
				return nil
			})
			return entries, err
		},
	)
	a.handle("GET "+one, auth.Read, on, a.redirectToBundle)
	a.handle("OPTIONS "+one, auth.Read, on, writeOptions)
	a.handle("PROPFIND "+one, auth.Read, on,
		func(w http.ResponseWriter, r *http.Request, t request.Target) error {
			var e entry
			if err := a.namedBundle(
				r,
				t,
				func(g runs.Gathered) error { e = bundleEntry(g.Contents); return nil },
			); err != nil {
				return err
			}
			return writeProperties(w, r, e, nil)
		})
}

func bundleEntry(c bundle.Contents) entry {
	b := c.Lay()
	return entry{name: b.Name, checksum: b.Name, size: b.Size, modified: c.Run.Opened}
}

func (a *API) listBundles(w http.ResponseWriter, r *http.Request, t request.Target) (err error) {
	var bundles []client.Bundle
	request.ShowingLife(w, func() {
		if err = wire.ReservePatiently(r.Context(), bundlesMemory); err == nil {
			bundles, _, err = a.Runs.Bundles(r.Context(), t.Run, t.Pass)
		}
	})
	if err != nil {
		return err
	}
	return wire.WriteJSON(w, http.StatusOK, append([]client.Bundle{}, bundles...))
}

// namedBundle gathers the range that a bundle's name gives, and checks that it still has that name.
func (a *API) namedBundle(r *http.Request, t request.Target, use func(runs.Gathered) error) error {
	name := r.PathValue("bundle")
	return a.Runs.Gather(r.Context(), t.Series(), bundle.RangeOf(name), func(g runs.Gathered) error {
		if g.From >= g.To || len(g.Holders) > bundle.MaxFrames || g.Lay().Name != name {
			return wire.Errorf(http.StatusNotFound,
				"run %d has no bundle %.200s; if it had, its frames have changed since: list the bundles again", t.Run,
				name)
		}
		return use(g)
	})
}

func (a *API) redirectToBundle(w http.ResponseWriter, r *http.Request, t request.Target) error {
	var to url.URL
	if err := a.namedBundle(
		r,
		t,
		func(g runs.Gathered) (err error) { to, err = a.offerBundle(r, g); return err },
	); err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, to.String(), http.StatusTemporaryRedirect)
	return nil
}

// offerBundle returns a bundle's address at the store of this site that has most of its frames.
func (a *API) offerBundle(r *http.Request, g runs.Gathered) (to url.URL, _ error) {
	has := map[string]int{}
	for _, stores := range g.Holders {
		has[stores[0]]++
	}
	stores := a.watch.UpStores(a.Config.Select(a.Self.Location, cluster.Store))
	if len(stores) == 0 {
		return to, wire.Errorf(http.StatusServiceUnavailable, "no store of %s answers: ask the other site",
			a.Self.Location)
	}
	store := slices.MaxFunc(stores, func(a, b *cluster.Node) int { return cmp.Compare(has[a.Name], has[b.Name]) })
	offer := protocol.BundleOffer{
		Name: r.PathValue("bundle"), Contents: g.Contents, Holders: g.Holders, Reader: wire.Bearer(r),
	}
	ticket, err := protocol.Offer.Call(r.Context(), a.Client, store, offer)
	if err != nil {
		return to, wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	return url.URL{
		Scheme: "https", Host: store.Now().Addr, Path: r.URL.Path,
		RawQuery: url.Values{"reader": {offer.Reader}, "ticket": {ticket}}.Encode(),
	}, nil
}
