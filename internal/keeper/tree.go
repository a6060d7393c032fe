package keeper

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A lister gives the members of a collection.
type lister func(context.Context, target) ([]entry, error)

// routeTree shows the paths of frames and outputs as a read-only WebDAV tree.
func (k *keeper) routeTree() {
	const run = "/v1/runs/{run}"
	k.collection("/v1", onFrames, always("runs"))
	k.collection("/v1/runs", onFrames, k.runEntries)
	k.collection(run, onFrames, always("passes", "streams"))
	k.collection(run+"/passes", onResults, k.passEntries)
	k.collection(run+"/passes/{pass}", onResults, always("streams"))
	for parent, b := range map[string]basis{run: onFrames, run + "/passes/{pass}": onResults} {
		k.collection(parent+"/streams", b, k.streamEntries)
		k.collection(parent+"/streams/{stream}", b, always("frames"))
		k.collection(parent+"/streams/{stream}/frames", b, k.copyEntries)
		k.handle("OPTIONS "+parent+"/streams/{stream}/frames/{frame}", auth.Read, k.readyFor(b), writeOptions)
		k.handle("PROPFIND "+parent+"/streams/{stream}/frames/{frame}", auth.Read, k.readyFor(b), k.statFile)
	}
}

func (k *keeper) readyFor(b basis) func() error {
	if b == onResults {
		return k.ready
	}
	return k.viewReady
}

// collection serves one level of the tree. Tools write its path with and without a final slash.
func (k *keeper) collection(pattern string, b basis, list lister) {
	ready := k.readyFor(b)
	behind := func(r *http.Request, t target) error {
		if r.Header.Get("Depth") != "1" { // it lists nothing
			return nil
		}
		return k.confirming(b)(r, t)
	}
	for _, p := range []string{pattern, pattern + "/{$}"} {
		k.handle("OPTIONS "+p, auth.Read, ready, writeOptions)
		k.report("PROPFIND "+p, ready, behind, k.statCollection(list))
		k.handle("HEAD "+p, auth.Read, ready, k.headOfCollection)
	}
}

// headOfCollection says whether a collection exists. When a PROPFIND fails, davix and so gfal2 try a HEAD, and believe that.
// They take any 200 for a file, so they must go on failing.
func (k *keeper) headOfCollection(_ http.ResponseWriter, r *http.Request, t target) error {
	err := k.exists(r, t)
	if agent := r.UserAgent(); err == nil && (strings.Contains(agent, "gfal2/") || strings.Contains(agent, "libdavix/")) {
		return wire.Errorf(http.StatusServiceUnavailable, "this is a directory: ask again, with PROPFIND")
	}
	return err
}

func (k *keeper) statCollection(list lister) handler {
	return func(w http.ResponseWriter, r *http.Request, t target) error {
		err := k.exists(r, t)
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
func (k *keeper) exists(r *http.Request, t target) error {
	if r.PathValue("run") == "" {
		return nil
	}
	if _, err := k.summary(t.Run); err != nil {
		return err
	}
	if t.Pass != "" {
		if _, err := k.pass(r.Context(), t); err != nil {
			return err
		}
	}
	if t.Stream != "" && !slices.Contains(k.groupsOf(t.Run, t.Pass), t.Stream) {
		return wire.Errorf(http.StatusNotFound, "run %d has no stream %s", t.Run, t.Stream)
	}
	return nil
}

func (k *keeper) statFile(w http.ResponseWriter, r *http.Request, key target) error {
	c, err := k.locate(r, key)
	if err != nil {
		return err
	}
	return writeProperties(w, r, k.fileEntry(c.Copy), nil)
}

func (k *keeper) fileEntry(c frame.Copy) entry {
	return entry{name: fmt.Sprint(k.public(c.Key).N), checksum: c.Sum.String(), size: c.Size, modified: milliTime(c.Closed)}
}

func collections(names []string) (entries []entry) {
	for _, name := range names {
		entries = append(entries, entry{name: name})
	}
	return entries
}

func always(names ...string) lister {
	return func(context.Context, target) ([]entry, error) { return collections(names), nil }
}

func (k *keeper) runEntries(ctx context.Context, _ target) (entries []entry, _ error) {
	k.mu.Lock()
	runs := len(k.view.Runs())
	k.mu.Unlock()
	if err := wire.Reserve(ctx, int64(runs)*entryMemory); err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, run := range k.view.Runs() {
		if record, _ := k.view.Run(run); !record.Deleted() {
			entries = append(entries, entry{name: fmt.Sprint(run), modified: milliTime(record.Opened)})
		}
	}
	return entries, nil
}

func (k *keeper) passEntries(_ context.Context, t target) (entries []entry, _ error) {
	for _, pass := range k.passes(t.Run) {
		entries = append(entries, entry{name: pass.Name})
	}
	return entries, nil
}

func (k *keeper) streamEntries(_ context.Context, t target) ([]entry, error) {
	return collections(k.groupsOf(t.Run, t.Pass)), nil
}

func (k *keeper) copyEntries(ctx context.Context, t target) (entries []entry, err error) {
	if k.discarded(t.Series()) {
		return nil, wire.Errorf(http.StatusGone, "an admin has discarded the outputs of pass %s over run %d", t.Pass, t.Run)
	}
	disowned := k.beyondEnd(t.Series())
	due, sites := k.dueInTree(t.Series()).Minus(disowned), []string{k.Self.Location, k.Config.OtherSite(k.Self.Location)}
	err = k.eachCopy(ctx, t.Series(), sites, due, entryMemory, func(c frame.Copy) error {
		if !disowned.Has(c.Key.N) {
			entries = append(entries, k.fileEntry(c))
		}
		return nil
	})
	return entries, err
}

// beyondEnd is the tasks that a forced end has left out of a pass. Raw frames are listed even there, since they cannot be made again.
func (k *keeper) beyondEnd(name frame.Series) frame.Set {
	run := k.runRecord(name.Run)
	if name.Raw() || !run.Ended {
		return nil
	}
	return frame.Span(0, frame.MaxN+1).Minus(k.plan(name.Run, name.Pass).TasksOf(frame.Span(0, run.Frames)))
}
