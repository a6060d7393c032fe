package locate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Reachable says why a file cannot be read at either site, or is nil.
func (l *Locator) Reachable(file frame.Key) error {
	if len(l.watch.Holders(file, l.Config.Sites[0]))+len(l.watch.Holders(file, l.Config.Sites[1])) == 0 {
		return errNoFile(file)
	}
	return nil
}

// LocateFile finds a copy of a file. No record says which files exist, and the view may not show one yet, so only all
// the stores can deny it.
func (l *Locator) LocateFile(r *http.Request, file frame.Key) (Copy, error) {
	if l.Reachable(file) == nil {
		return l.nearest(r, file, func(frame.Copy) bool { return true })
	}
	var stores []*cluster.Node
	for _, site := range l.SitesToRead(r) {
		stores = append(stores, l.Config.Select(site, cluster.Store)...)
	}
	copies, silent := l.search(r.Context(), protocol.StatRequest{Key: file, Reader: wire.Bearer(r)}, stores)
	if silent == nil && watch.Read(l.watch, (*catalog.View).MayLackMachines) {
		silent = errors.New("this keeper's cluster file lacks machines that have been added")
	}
	switch {
	case len(copies) > 0:
		return copies[0], nil
	case silent != nil && r.URL.Query().Get("local") != "true":
		return Copy{}, wire.Errorf(http.StatusServiceUnavailable, "no store that answers has %s, but another may: %v",
			file, silent)
	}
	return Copy{}, errNoFile(file)
}

func errNoFile(file frame.Key) error {
	return wire.Errorf(http.StatusNotFound, "no store that answers has %s; `butterfly file put` uploads it", file)
}

// WhyNoFile says which of a pass's files cannot be read anywhere, or is empty.
func (l *Locator) WhyNoFile(spec client.PassSpec) string {
	for _, name := range slices.Sorted(maps.Keys(spec.Files)) {
		if err := l.Reachable(spec.File(name)); err != nil {
			return fmt.Sprintf("its file %s cannot be read: %v", name, err)
		}
	}
	return ""
}

// A Copy copy is one that a store has just said it has.
type Copy struct {
	frame.Copy
	Store  *cluster.Node
	Ticket string
	Annex  *attachment.Layout // only Locate and LocateObject set it
}

// Served describes what a reader of the copy gets.
func (f Copy) Served() frame.Copy { return f.Annex.Output(f.Copy) }

// Find asks stores for a key's copies, and puts the one to serve first.
// The error is that of a store that did not answer, if any.
func (l *Locator) Find(
	ctx context.Context, req protocol.StatRequest, stores []*cluster.Node,
) (copies []Copy, silent error) {
	for _, store := range stores {
		stated, err := protocol.Stat.Call(ctx, l.Client, store, req)
		if err != nil {
			silent = fmt.Errorf("%s: %v", store.Name, err) //nolint:errorlint // the store's status is not our answer's
		}
		for _, c := range stated.Copies {
			copies = append(copies, Copy{Copy: c, Store: store, Ticket: stated.Ticket})
		}
	}
	slices.SortStableFunc(copies, Copy.compare)
	return copies, silent
}

// search is find for a key that the view does not show yet. It asks all the stores at once, and is content with the
// first that has a copy.
func (l *Locator) search(
	ctx context.Context, req protocol.StatRequest, stores []*cluster.Node,
) (copies []Copy, silent error) {
	ctx, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
	defer cancel()
	find := func(store *cluster.Node) ([]Copy, error) { return l.Find(ctx, req, []*cluster.Node{store}) }
	for answer, err := range watch.Ask(stores, find) {
		if len(answer.Value) > 0 {
			return answer.Value, nil
		}
		silent = cmp.Or(silent, err)
	}
	return nil, silent
}

// compare puts the bytes that are served first, and of their copies the one that
// will stay: a spare one may be dropped before the reader has followed the redirect.
func (f Copy) compare(o Copy) int {
	stays := func(f Copy) frame.Mark {
		if f.Store.Now().Draining {
			return frame.Marks
		}
		return f.Mark
	}
	return cmp.Or(f.Compare(o.Copy), cmp.Compare(stays(f), stays(o)))
}

// ErrUnderWay is worth waiting out: a reader may have had its 201, or seen a
// result listed elsewhere, a moment before this keeper hears of it or a store has it.
var ErrUnderWay = errors.New("no store that has it can be reached yet")

// Locate finds the copy to serve. Of outputs it is the one that the ledger names, so a losing one is never seen.
// The key is the public one, which has a task's first frame. The copy's has the task's number.
func (l *Locator) Locate(r *http.Request, key frame.Key) (Copy, error) {
	return waitOut(r, func() (Copy, error) { return l.locate(r, key) })
}

// LocateObject finds a copy of what a result has stored.
func (l *Locator) LocateObject(r *http.Request, result results.Result) (Copy, error) {
	return waitOut(r, func() (Copy, error) { return l.locateObject(r, result) })
}

func waitOut(r *http.Request, locate func() (Copy, error)) (Copy, error) {
	for began := time.Now(); ; {
		c, err := locate()
		underWay := errors.Is(err, ErrUnderWay) && time.Since(began) < watch.CatchUpWait
		if !underWay || !clock.Sleep(r.Context(), watch.Tick/2) {
			return c, err
		}
	}
}

func (l *Locator) locate(r *http.Request, key frame.Key) (Copy, error) {
	if key.Pass != "" && r.URL.Query().Has("checksum") {
		return Copy{}, wire.Errorf(http.StatusBadRequest, "only a frame can be asked for by its checksum")
	}
	if key.Series().File() {
		return l.LocateFile(r, key)
	}
	if key.Pass == "" {
		run := l.watch.RunRecord(key.Run)
		spared := func(c frame.Copy) bool { return !run.Deletion.Names(c) }
		find := l.nearest
		if r.URL.Query().Has("checksum") {
			find = l.withChecksum
		}
		c, err := find(r, key, spared)
		switch {
		case err == nil || !run.Deleted() || l.isLate(key):
			return c, err
		case l.mayBeLate(r.Context(), key, spared):
			return c, wire.Errorf(http.StatusServiceUnavailable,
				"%s may have been sent after its run was deleted, but %w", key, ErrUnderWay)
		}
		return c, wire.Errorf(http.StatusGone, "run %d was deleted", key.Run)
	}
	result, committed, err := l.db.ResultAt(r.Context(), key)
	switch {
	case err != nil:
		return Copy{}, resultdb.Unreadable(key, err)
	case !committed:
		return Copy{}, wire.Errorf(http.StatusNotFound, "%s has no committed result", key)
	case result.Failed:
		return Copy{}, wire.Errorf(http.StatusNotFound, "%s has no output: its result is a failure: %s", key,
			result.Error)
	}
	return l.locateObject(r, l.Serving(r.Context(), result))
}

func (l *Locator) locateObject(r *http.Request, result results.Result) (Copy, error) {
	if key := result.Key; l.db.IsDiscarded(key.Series()) {
		return Copy{}, wire.Errorf(http.StatusGone,
			"the outputs of pass %s over run %d were discarded: reprocess the run to have them again", key.Pass,
			key.Run)
	}
	c, err := l.nearest(r, result.Key, func(c frame.Copy) bool { return c.Sum == result.Sum })
	c.Annex = result.Annex
	return c, err
}

func (l *Locator) isLate(key frame.Key) bool {
	return l.watch.Snapshot(key.Run).Late(key.Run)[key.Stream].Has(key.N)
}

// SitesToRead is the sites whose copies a reader will take, the nearest first.
func (l *Locator) SitesToRead(r *http.Request) []string {
	if r.URL.Query().Get("local") == "true" {
		return []string{l.Self.Location}
	}
	return []string{l.Self.Location, l.Config.OtherSite(l.Self.Location)}
}

// nearest finds a copy, at this site if there is one.
func (l *Locator) nearest(r *http.Request, key frame.Key, wanted func(frame.Copy) bool) (Copy, error) {
	local := r.URL.Query().Get("local") == "true"
	for _, site := range l.SitesToRead(r) {
		stores := l.watch.Holders(key, site)
		if local && len(stores) == 0 && !l.evicted(key) { // a store may have it, and be late to say so
			stores = l.watch.Homes(key, site)
		}
		copies, silent := l.Find(r.Context(), protocol.StatRequest{Key: key, Reader: wire.Bearer(r)}, stores)
		if copies = only(copies, wanted); len(copies) > 0 && !l.unmatched(site, copies) {
			return l.choose(r.Context(), copies, wanted)
		}
		if silent != nil && local {
			return Copy{}, wire.Errorf(http.StatusServiceUnavailable, "a store that may have %s did not answer: %w",
				key, silent)
		}
	}
	return Copy{}, l.explainAbsence(r, key)
}

// explainAbsence is the answer when no store has given a copy.
func (l *Locator) explainAbsence(r *http.Request, key frame.Key) error {
	local := r.URL.Query().Get("local") == "true"
	if archived, _ := l.onlyArchived(key.Series()); archived.Has(key.N) && !local {
		return cmp.Or(l.watch.ConfirmArchived(r.Context(), key.Run), errArchived(key))
	}
	view := l.watch.Snapshot(key.Run)
	sum := view.Summary(key.Series())
	seen, lost := view.Record(key.Series()).Seen.Has(key.N), sum.Lost.Has(key.N)
	switch {
	case sum.Vanished.Has(key.N) && !local:
		return wire.Errorf(http.StatusConflict, "%s was saved, but %s", key, client.WhyVanished)
	case key.Pass == "" && !local && (lost || !seen) && l.mayHaveMissed(r.Context(), key, seen):
		return wire.Errorf(http.StatusServiceUnavailable, "%s may exist, but %w", key, ErrUnderWay)
	}
	return whyAbsent(l.db.PublicKey(key), l.Self.Location, local, seen, lost)
}

// whyAbsent is the answer when no copy was found. It is judged after the search, during which a loss may be recorded.
func whyAbsent(key frame.Key, site string, local, seen, lost bool) error {
	output := key.Pass != "" // only a committed one is looked for
	switch {
	case lost && output:
		return wire.Errorf(http.StatusGone,
			"every copy of %s was destroyed; its frame is processed again, and `butterfly where` names the "+
				"replacement if that gives other bytes", key)
	case local || lost:
		return wire.Errorf(http.StatusNotFound, "%s has no copy of %s; `butterfly where` says why", site, key)
	case seen || output:
		return wire.Errorf(http.StatusServiceUnavailable, "%s exists, but %w", key, ErrUnderWay)
	}
	return wire.Errorf(http.StatusNotFound, "%s was never sent; `butterfly where` says more", key)
}

// lookup tells a buffer the checksums under a name that it has forgotten.
func (l *Locator) lookup(ctx context.Context, _ wire.Peer, key frame.Key) ([]frame.Copy, error) {
	if err := l.watch.UpToDate(ctx, watch.Heard(watch.OnFrames)); err != nil {
		return nil, err
	}
	copies, err := l.archivedCopies(ctx, key.Series(), frame.SetOf(key.N))
	if err != nil || len(copies) > 0 {
		return copies, err
	}
	atSite, _ := l.Find(ctx, protocol.StatRequest{Key: key}, l.watch.Holders(key, l.Self.Location))
	if len(atSite) == 0 { // a frame that was relayed is forgotten before any keeper has heard of it
		atSite, _ = l.search(ctx, protocol.StatRequest{Key: key}, l.watch.Homes(key, l.Self.Location))
	}
	for _, c := range atSite {
		copies = append(copies, c.Copy)
	}
	view := l.watch.Snapshot(key.Run)
	switch {
	case len(copies) > 0:
		return copies, nil
	case view.Summary(key.Series()).Lost.Has(key.N):
		return nil, wire.Errorf(http.StatusGone, "%s is lost", key)
	}
	return nil, wire.Errorf(http.StatusNotFound, "%s is not at %s", key, l.Self.Location)
}
