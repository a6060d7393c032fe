package httpapi

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// redirect sends a client to a store with a copy of a frame or an output.
func (a *API) redirect(w http.ResponseWriter, r *http.Request, key request.Target) error {
	if err := a.refuseAlone(r); err != nil {
		return err
	}
	c, err := a.Locator.Locate(r, key)
	if err == nil {
		err = a.refuseIncomplete(r, key)
	}
	if err != nil {
		return err
	}
	var output *attachment.Part
	if l := c.Annex; l != nil {
		output = &attachment.Part{Size: l.Size, Checksum: l.Sum.String(), Adler: l.Adler}
	}
	a.sendToStore(w, r, c, output)
	return nil
}

// sendToStore redirects a client to a copy, or to a part of it.
func (a *API) sendToStore(w http.ResponseWriter, r *http.Request, c locate.Copy, part *attachment.Part) {
	query := url.Values{"checksum": {c.Sum.String()}, "reader": {wire.Bearer(r)}, "ticket": {c.Ticket}}
	if part != nil {
		query.Set("part", part.Address())
		query.Set("files", strconv.Itoa(c.Annex.Files))
	}
	if r.URL.Query().Get("local") == "true" {
		query.Set("local", "true")
	}
	// No byte has been read yet, so the copy may be corrupt. The store then turns to these.
	for _, site := range a.Locator.SitesToRead(r) {
		for _, store := range a.watch.Holders(c.Key, site) {
			if store != c.Store {
				query.Add("fallback", store.Name)
			}
		}
	}
	to := url.URL{Scheme: "https", Host: c.Store.Now().Addr, Path: "/v1/" + c.Key.String(), RawQuery: query.Encode()}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, to.String(), http.StatusTemporaryRedirect)
}

// listFrames writes a line for each frame of a stream that the stores have, and fails rather than leave one out.
// With `local` it lists just those that this site's stores can serve now.
func (a *API) listFrames(w http.ResponseWriter, r *http.Request, t request.Target) error {
	var due frame.Set
	local, empty := r.URL.Query().Get("local") == "true", true
	if !local {
		due = a.Locator.Stored(t.Series())
	}
	conflicts := a.watch.Snapshot(t.Run).Summary(t.Series()).Conflicts
	w.Header().Set("Content-Type", "application/jsonl")
	lines := json.NewEncoder(w)
	err := a.Locator.EachCopy(r.Context(), t.Series(), a.Locator.SitesToRead(r), due, 0, func(c frame.Copy) error {
		empty = false
		return lines.Encode(client.Frame{
			Frame: c.Key.N, Size: c.Size, Checksum: c.Checksum().String(), Adler32: frame.FormatAdler(c.Adler),
			Closed: watch.MilliTime(c.Closed), Conflict: conflicts.Has(c.Key.N), Attributes: c.Attributes.Map(),
		})
	})
	if err != nil || local || !empty {
		return err
	}
	return a.checkStream(t)
}

// checkStream tells a stream that has no frames from a run or a stream that does not exist.
func (a *API) checkStream(t request.Target) error {
	if err := a.watch.CheckHeardOf(t.Run); err != nil {
		return err
	}
	if slices.Contains(a.watch.StreamsOf(t.Run), t.Stream) || slices.Contains(a.Config.Streams(), t.Stream) {
		return nil
	}
	if watch.Read(a.watch, (*catalog.View).MayLackMachines) {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper's map is old, and has no stream %s", t.Stream)
	}
	return wire.Errorf(http.StatusNotFound, "run %d has no stream %s", t.Run, t.Stream)
}
