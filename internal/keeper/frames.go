package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A found copy is one that a store has just said it has.
type found struct {
	frame.Copy
	store  *cluster.Node
	ticket string
}

// find asks stores for a key's copies, and puts the one to serve first.
// The error is that of a store that did not answer, if any.
func (k *keeper) find(ctx context.Context, req protocol.StatRequest, stores []*cluster.Node) (copies []found, silent error) {
	for _, store := range stores {
		stated, err := protocol.Stat.Call(ctx, k.Client, store, req)
		if err != nil {
			silent = fmt.Errorf("%s: %v", store.Name, err) //nolint:errorlint // the store's status is not our answer's
		}
		for _, c := range stated.Copies {
			copies = append(copies, found{c, store, stated.Ticket})
		}
	}
	slices.SortStableFunc(copies, found.compare)
	return copies, silent
}

// search is find for a key that the view does not show yet. It asks all the stores at once, and is content with the first that has a copy.
func (k *keeper) search(ctx context.Context, req protocol.StatRequest, stores []*cluster.Node) (copies []found, silent error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	var first sync.Once
	var asking errgroup.Group
	for _, store := range stores {
		asking.Go(func() error {
			there, err := k.find(ctx, req, []*cluster.Node{store})
			if len(there) > 0 {
				first.Do(func() { copies = there })
				cancel()
			}
			return err
		})
	}
	silent = asking.Wait()
	return copies, silent
}

// compare puts the bytes that are served first, and of their copies the one that
// will stay: a spare one may be dropped before the reader has followed the redirect.
func (f found) compare(o found) int {
	stays := func(f found) frame.Mark {
		if f.store.Draining {
			return frame.Marks
		}
		return f.Mark
	}
	return cmp.Or(f.Compare(o.Copy), cmp.Compare(stays(f), stays(o)))
}

// redirect sends a client to a store with a copy of a frame or an output.
func (k *keeper) redirect(w http.ResponseWriter, r *http.Request, key target) error {
	c, err := k.locate(r, key)
	for began := time.Now(); errors.Is(err, errUnderWay) && time.Since(began) < catchUpWait && clock.Sleep(r.Context(), tick/2); {
		c, err = k.locate(r, key)
	}
	if err != nil {
		return err
	}
	query := url.Values{"checksum": {c.Sum.String()}, "reader": {wire.Bearer(r)}, "ticket": {c.ticket}}
	if r.URL.Query().Get("local") == "true" {
		query.Set("local", "true")
	}
	// No byte has been read yet, so the copy may be corrupt. The store then turns to these.
	for _, site := range k.sitesToRead(r) {
		for _, store := range k.holders(c.Key, site) {
			if store != c.store {
				query.Add("fallback", store.Name)
			}
		}
	}
	to := url.URL{Scheme: "https", Host: c.store.Addr, Path: "/v1/" + c.Key.String(), RawQuery: query.Encode()}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, to.String(), http.StatusTemporaryRedirect)
	return nil
}

// errUnderWay is worth waiting out: a reader may have had its 201, or seen a
// result listed elsewhere, a moment before this keeper hears of it or a store has it.
var errUnderWay = errors.New("no store that has it can be reached yet")

// locate finds the copy to serve. Of outputs it is the one that the ledger names, so a losing one is never seen.
// The key is the public one, which has a task's first frame. The copy's has the task's number.
func (k *keeper) locate(r *http.Request, key frame.Key) (found, error) {
	if key.Series().File() {
		return k.locateFile(r, key)
	}
	if key.Pass == "" {
		run := k.runRecord(key.Run)
		spared := func(c frame.Copy) bool { return !run.Deletion.Names(c) }
		c, err := k.nearest(r, key, spared)
		switch {
		case err == nil || !run.Deleted() || k.isLate(key):
			return c, err
		case k.mayBeLate(r.Context(), key, spared):
			return c, wire.Errorf(http.StatusServiceUnavailable, "%s may have been sent after its run was deleted, but %w", key, errUnderWay)
		}
		return c, wire.Errorf(http.StatusGone, "run %d was deleted", key.Run)
	}
	result, committed, err := k.resultAt(r.Context(), key)
	switch {
	case err != nil:
		return found{}, wire.Errorf(http.StatusServiceUnavailable, "cannot read the result of %s: %v", key, err)
	case !committed:
		return found{}, wire.Errorf(http.StatusNotFound, "%s has no committed result", key)
	case result.Failed:
		return found{}, wire.Errorf(http.StatusNotFound, "%s has no output: its result is a failure: %s", key, result.Error)
	case k.discarded(key.Series()):
		return found{}, wire.Errorf(http.StatusGone, "an admin has discarded the outputs of pass %s over run %d: reprocess the run to have them again", key.Pass, key.Run)
	}
	return k.nearest(r, result.Key, func(c frame.Copy) bool { return c.Sum == result.Sum })
}

// resultAt looks up the result of the task that has a public key.
func (k *keeper) resultAt(ctx context.Context, key frame.Key) (_ results.Result, committed bool, _ error) {
	if _, begun := k.resultDB.Pass(key.Run, key.Pass); !begun { // it may have just begun at another keeper
		if err := k.resultDB.CatchUp(ctx); err != nil {
			return results.Result{}, false, err
		}
	}
	n, ok := k.plan(key.Run, key.Pass).Task(key.N)
	if !ok {
		return results.Result{}, false, nil
	}
	return k.resultDB.LookupInLedger(ctx, key.Series().At(n))
}

// public is the key by which users know an output or a frame.
func (k *keeper) public(key frame.Key) frame.Key {
	return key.Series().At(k.plan(key.Run, key.Pass).First(key.N))
}

func (k *keeper) isLate(key frame.Key) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view.Late(key.Run)[key.Stream].Has(key.N)
}

// mayBeLate asks for a wanted copy of a deleted run's frame that this keeper has not heard of. A buffer's silence is no denial.
// The stores come second, since a buffer keeps no copy of a frame that it has relayed to them.
func (k *keeper) mayBeLate(ctx context.Context, key frame.Key, wanted func(frame.Copy) bool) bool {
	var buffers []*cluster.Node
	k.mu.Lock()
	for _, s := range k.view.MayHaveTaken(key.Series()) {
		buffers = append(buffers, s.Node)
	}
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	has := func(machines []*cluster.Node) bool {
		var asking errgroup.Group
		for _, machine := range machines {
			asking.Go(func() error {
				stated, err := protocol.Stat.Call(ctx, k.Client, machine, protocol.StatRequest{Key: key})
				if slices.ContainsFunc(stated.Copies, wanted) {
					return errUnderWay
				}
				return err
			})
		}
		return asking.Wait() != nil
	}
	return has(buffers) || has(slices.Concat(k.homes(key, k.Config.Sites[0]), k.homes(key, k.Config.Sites[1])))
}

// sitesToRead is the sites whose copies a reader will take, the nearest first.
func (k *keeper) sitesToRead(r *http.Request) []string {
	if r.URL.Query().Get("local") == "true" {
		return []string{k.Self.Location}
	}
	return []string{k.Self.Location, k.Config.OtherSite(k.Self.Location)}
}

// nearest finds a copy, at this site if there is one.
func (k *keeper) nearest(r *http.Request, key frame.Key, wanted func(frame.Copy) bool) (found, error) {
	local := r.URL.Query().Get("local") == "true"
	for _, site := range k.sitesToRead(r) {
		stores := k.holders(key, site)
		if local && len(stores) == 0 && key.Pass == "" { // a store may have it, and be late to say so
			stores = k.homes(key, site)
		}
		copies, silent := k.find(r.Context(), protocol.StatRequest{Key: key, Reader: wire.Bearer(r)}, stores)
		if i := slices.IndexFunc(copies, func(c found) bool { return wanted(c.Copy) }); i >= 0 {
			return copies[i], k.checkServed(r.Context(), copies[i], wanted)
		}
		if silent != nil && local {
			return found{}, wire.Errorf(http.StatusServiceUnavailable, "a store that may have %s did not answer: %w", key, silent)
		}
	}

	k.mu.Lock()
	seen, lost := k.view.Record(key.Series()).Seen.Has(key.N), k.view.Summary(key.Series()).Lost.Has(key.N)
	informed := k.view.Informed()
	k.mu.Unlock()
	switch {
	case !informed && !local:
		return found{}, wire.Errorf(http.StatusServiceUnavailable, "%s is not at %s, which has heard from no other location since it restarted", key, k.Self.Location)
	case key.Pass == "" && !local && (lost || !seen) && k.mayHaveMissed(r.Context(), key, seen):
		return found{}, wire.Errorf(http.StatusServiceUnavailable, "%s may exist, but %w", key, errUnderWay)
	}
	return found{}, whyAbsent(k.public(key), k.Self.Location, local, seen, lost)
}

// checkServed refuses a site's first copy of a conflict, if the other site has the bytes that are to be served instead. The audit is bringing them.
func (k *keeper) checkServed(ctx context.Context, c found, wanted func(frame.Copy) bool) error {
	k.mu.Lock()
	conflict := k.view.Summary(c.Key.Series()).Conflicts.Has(c.Key.N)
	k.mu.Unlock()
	if !conflict {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	there, _ := k.find(ctx, protocol.StatRequest{Key: c.Key}, k.holders(c.Key, k.Config.OtherSite(c.store.Location)))
	if i := slices.IndexFunc(there, func(o found) bool { return wanted(o.Copy) }); i >= 0 && there[i].Sum != c.Sum && there[i].Compare(c.Copy) < 0 {
		return wire.Errorf(http.StatusServiceUnavailable, "%s has only the later of the contents that were sent as %s, and of the earlier, %w", c.store.Location, c.Key, errUnderWay)
	}
	return nil
}

// mayHaveMissed asks those who would know of a frame that this keeper has not heard of, or has as lost, since that may be sent
// after all: the site's other keepers, and each buffer that may have taken it. Silence is no denial.
// If the keeper has seen the frame, then all its copies were destroyed, and only bytes are news.
func (k *keeper) mayHaveMissed(ctx context.Context, key frame.Key, seen bool) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	if k.catchUpWithPeers(ctx, key.Run) != nil {
		return true
	}
	k.mu.Lock()
	record, buffers := k.view.Record(key.Series()), k.view.MayHaveTaken(key.Series())
	k.mu.Unlock()
	switch {
	case !seen && record.Saved.Has(key.N):
		return true
	case !seen && record.Lost(inventory.Throttled).Has(key.N): // a refusal is for good
		return false
	}
	hasBytes := func(c frame.Copy) bool { return c.Mark != frame.Released }
	var asking errgroup.Group
	for _, buffer := range buffers {
		asking.Go(func() error {
			stated, err := protocol.Stat.Call(ctx, k.Client, buffer.Node, protocol.StatRequest{Key: key})
			if err != nil || slices.ContainsFunc(stated.Copies, hasBytes) || !seen && (stated.Seen || len(stated.Copies) > 0) {
				return errUnderWay
			}
			return nil
		})
	}
	return asking.Wait() != nil
}

// whyAbsent is the answer when no copy was found. It is judged after the search, during which a loss may be recorded.
func whyAbsent(key frame.Key, site string, local, seen, lost bool) error {
	output := key.Pass != "" // only a committed one is looked for
	switch {
	case lost && output:
		return wire.Errorf(http.StatusGone, "every copy of %s was destroyed; its frame is processed again, and `butterfly where` names the replacement if that gives other bytes", key)
	case local || lost:
		return wire.Errorf(http.StatusNotFound, "%s has no copy of %s; `butterfly where` says why", site, key)
	case seen || output:
		return wire.Errorf(http.StatusServiceUnavailable, "%s exists, but %w", key, errUnderWay)
	}
	return wire.Errorf(http.StatusNotFound, "%s was never sent; `butterfly where` says more", key)
}

// lookup tells a buffer the checksums under a name that it has forgotten.
func (k *keeper) lookup(ctx context.Context, _ wire.Peer, key frame.Key) ([]frame.Copy, error) {
	if err := k.viewReady(); err != nil {
		return nil, err
	}
	var copies []frame.Copy
	atSite, _ := k.find(ctx, protocol.StatRequest{Key: key}, k.holders(key, k.Self.Location))
	if len(atSite) == 0 { // a frame that was relayed is forgotten before any keeper has heard of it
		atSite, _ = k.search(ctx, protocol.StatRequest{Key: key}, k.homes(key, k.Self.Location))
	}
	for _, c := range atSite {
		copies = append(copies, c.Copy)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case len(copies) > 0:
		return copies, nil
	case k.view.Summary(key.Series()).Lost.Has(key.N):
		return nil, wire.Errorf(http.StatusGone, "%s is lost", key)
	}
	return nil, wire.Errorf(http.StatusNotFound, "%s is not at %s", key, k.Self.Location)
}
