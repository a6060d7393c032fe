package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A lister gives the members of a collection.
type lister func(context.Context, request.Target) ([]entry, error)

// routeTree shows the paths of frames and outputs as a read-only WebDAV tree.
func (a *API) routeTree() {
	const run = "/v1/runs/{run}"
	a.collection("/v1", watch.OnFrames, always("runs"))
	a.collection("/v1/runs", watch.OnFrames, a.runEntries)
	a.collection(run, watch.OnFrames, always("passes", "streams"))
	a.collection(run+"/passes", watch.OnResults, a.passEntries)
	a.collection(run+"/passes/{pass}", watch.OnResults, always("streams"))
	for parent, b := range map[string]watch.Basis{run: watch.OnFrames, run + "/passes/{pass}": watch.OnResults} {
		a.collection(parent+"/streams", b, a.streamEntries)
		a.collection(parent+"/streams/{stream}", b, a.kindEntries)
		a.collection(parent+"/streams/{stream}/frames", b, a.copyEntries)
		a.handle("OPTIONS "+parent+"/streams/{stream}/frames/{frame}", auth.Read, b, writeOptions)
		a.handle("PROPFIND "+parent+"/streams/{stream}/frames/{frame}", auth.Read, b, a.statFile)
	}
}

// collection serves one level of the tree. Tools write its path with and without a final slash.
func (a *API) collection(pattern string, b watch.Basis, list lister) {
	behind := func(r *http.Request, t request.Target) error {
		if r.Header.Get("Depth") != "1" { // it lists nothing
			return nil
		}
		return a.confirming(b)(r, t)
	}
	for _, p := range []string{pattern, pattern + "/{$}"} {
		a.handle("OPTIONS "+p, auth.Read, b, writeOptions)
		a.report("PROPFIND "+p, b, behind, a.statCollection(list))
		a.handle("HEAD "+p, auth.Read, b, a.headOfCollection)
	}
}

// headOfCollection says whether a collection exists. When a PROPFIND fails, davix and so gfal2 try a HEAD, and believe
// that. They take any 200 for a file, so they must go on failing.
func (a *API) headOfCollection(_ http.ResponseWriter, r *http.Request, t request.Target) error {
	err := a.exists(r, t)
	if agent := r.UserAgent(); err == nil &&
		(strings.Contains(agent, "gfal2/") || strings.Contains(agent, "libdavix/")) {
		return wire.Errorf(http.StatusServiceUnavailable, "this is a directory: ask again, with PROPFIND")
	}
	return err
}

func (a *API) statCollection(list lister) request.Handler {
	return func(w http.ResponseWriter, r *http.Request, t request.Target) error {
		err := a.exists(r, t)
		if err != nil {
			return err
		}
		var members []entry
		switch r.Header.Get("Depth") {
		case "0":
		case "1":
			members, err = list(r.Context(), t)
		default:
			err = wire.Errorf(http.StatusForbidden, "the tree may have billions of files: ask with Depth: 0 or 1")
		}
		if err != nil {
			return err
		}
		return writeProperties(w, r, entry{}, members)
	}
}

// exists checks the run that a path names, and its pass and stream if it has them.
func (a *API) exists(r *http.Request, t request.Target) error {
	if r.PathValue("run") == "" {
		return nil
	}
	if _, err := a.Progress.Summary(t.Run); err != nil {
		return err
	}
	if t.Pass != "" {
		if _, err := a.Progress.Pass(r.Context(), t); err != nil {
			return err
		}
	}
	if t.Stream != "" && !slices.Contains(a.Tasks.GroupsOf(t.Run, t.Pass), t.Stream) {
		return wire.Errorf(http.StatusNotFound, "run %d has no stream %s", t.Run, t.Stream)
	}
	if t.Pass != "" && r.PathValue("frame") != "" { // a task's files
		_, _, err := a.filesOf(r.Context(), t)
		return err
	}
	return nil
}

func (a *API) statFile(w http.ResponseWriter, r *http.Request, key request.Target) error {
	c, err := a.Locator.Locate(r, key)
	if err != nil {
		return err
	}
	return writeProperties(w, r, a.fileEntry(c.Served()), nil)
}

func (a *API) fileEntry(c frame.Copy) entry {
	return entry{
		name: fmt.Sprint(a.db.PublicKey(c.Key).N), checksum: c.Checksum().String(), size: c.Size,
		modified: watch.MilliTime(c.Closed),
	}
}

func collections(names []string) (entries []entry) {
	for _, name := range names {
		entries = append(entries, entry{name: name})
	}
	return entries
}

func always(names ...string) lister {
	return func(context.Context, request.Target) ([]entry, error) { return collections(names), nil }
}

func (a *API) runEntries(ctx context.Context, _ request.Target) (entries []entry, _ error) {
	runs := a.watch.Runs()
	if err := wire.Reserve(ctx, int64(len(runs))*entryMemory); err != nil {
		return nil, err
	}
	for _, run := range runs {
		if record := a.watch.RunRecord(run); !record.Deleted() {
			entries = append(entries, entry{name: fmt.Sprint(run), modified: watch.MilliTime(record.Opened)})
		}
	}
	return entries, nil
}

func (a *API) passEntries(_ context.Context, t request.Target) (entries []entry, _ error) {
	for _, pass := range a.db.PassesWithPrompt(t.Run) {
		if !a.db.IsDiscarded(frame.Series{Run: t.Run, Pass: pass.Name}) {
			entries = append(entries, entry{name: pass.Name})
		}
	}
	return entries, nil
}

func (a *API) streamEntries(_ context.Context, t request.Target) ([]entry, error) {
	return collections(a.Tasks.GroupsOf(t.Run, t.Pass)), nil
}

func (a *API) copyEntries(ctx context.Context, t request.Target) (entries []entry, err error) {
	if a.db.IsDiscarded(t.Series()) {
		return nil, wire.Errorf(http.StatusGone, "the outputs of pass %s over run %d were discarded", t.Pass,
			t.Run)
	}
	standIns, replaced, err := a.standIns(ctx, t.Series())
	if err != nil {
		return nil, err
	}
	for _, s := range standIns {
		e := a.fileEntry(s.Output())
		e.name = s.name
		entries = append(entries, e)
	}
	_, failed := a.db.Done(t.Series()) // what those have stored is a log
	disowned := a.beyondEnd(t.Series()).Union(failed).Union(replaced)
	due, err := a.due(t.Series(), disowned)
	if err != nil {
		return nil, err
	}
	sites := []string{a.Self.Location, a.Config.OtherSite(a.Self.Location)}
	err = a.Locator.EachCopy(ctx, t.Series(), sites, due, entryMemory, func(c frame.Copy) error {
		c, err := a.db.AsServed(ctx, c)
		if !disowned.Has(c.Key.N) {
			entries = append(entries, a.fileEntry(c))
		}
		return unreadable(c.Key, err)
	})
	return entries, err
}

// due is what a collection must list. Its readers have no catalog to hold it to, so that is every frame of a run that
// has ended, unless it is lost, and every committed output, unless it is lost and will never be made again.
func (a *API) due(name frame.Series, but frame.Set) (frame.Set, error) {
	control := a.db.Control(name.Run, name.Pass)
	due, _ := a.db.Done(name)
	if name.Raw() {
		due = a.Locator.Stored(name)
	}
	view := a.watch.Snapshot(name.Run)
	if run, _ := view.Run(name.Run); run.Ended && name.Raw() {
		due = due.Union(view.Summary(name).Expected())
	}
	due = due.Minus(but).Minus(a.Lineage.LostForGood(view, name))
	switch lost := due.Intersect(view.Summary(name).Lost); {
	case control.Cancelled:
		return due.Minus(lost), nil
	case control.Paused && !lost.Empty():
		return nil, wire.Errorf(http.StatusServiceUnavailable, "the listing would be short: %d outputs were "+
			"destroyed, and are not made again until `butterfly pass resume %d %s`", lost.Len(), name.Run, name.Pass)
	}
	return due, nil
}

// beyondEnd is the tasks that a forced end has left out of a pass. Raw frames are listed even there, since they cannot
// be made again.
func (a *API) beyondEnd(name frame.Series) frame.Set {
	run := a.watch.RunRecord(name.Run)
	if name.Raw() || !run.Ended {
		return nil
	}
	return frame.Span(0, frame.MaxN+1).Minus(a.db.Plan(name.Run, name.Pass).TasksOf(a.Lineage.OwedTo(name.Run)("")))
}
