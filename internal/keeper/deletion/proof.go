package deletion

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A Finding is what one keeper tells the others, in a memo, of some work for a deletion.
type Finding struct {
	// Deleted is the At of the deletion that it speaks of.
	Deleted int64
	// Done says that the work has succeeded, and Lost that it has found a bundle absent or spoiled.
	Done, Lost bool
	Problem    string
}

// Final reports whether the work is over for this deletion.
func (f Finding) Final() bool { return f.Done || f.Lost }

func sharedTapeMemo(run uint64) string { return fmt.Sprint("shared-tape/", run) }
func checkMemo(run uint64) string      { return fmt.Sprint("purge-check/", run) }

func findingOf(db *resultdb.DB, memo string, deleted int64) Finding {
	if f, _ := resultdb.Memo[Finding](db, memo); f.Deleted == deleted {
		return f
	}
	return Finding{Deleted: deleted}
}

func noteFinding(ctx context.Context, db *resultdb.DB, memo string, f Finding) error {
	f.Problem = fmt.Sprintf("%.1000s", f.Problem)
	if was := findingOf(db, memo, f.Deleted); was == f || was.Lost || was.Done && !f.Lost {
		return nil
	}
	return db.SetMemo(ctx, memo, f)
}

// SharedTapeOf says whether the tape of the archive under the cluster file's key `archive` has given a deleted run
// back.
func SharedTapeOf(db *resultdb.DB, run uint64, d inventory.Deletion) Finding {
	return findingOf(db, sharedTapeMemo(run), d.At)
}

// NoteSharedTape is what SharedTapeOf reads.
func NoteSharedTape(ctx context.Context, db *resultdb.DB, run uint64, f Finding) error {
	return noteFinding(ctx, db, sharedTapeMemo(run), f)
}

// restsOnArchives reports whether a deletion has passed the archives' check, which its purge must then repeat.
func (p *Purger) restsOnArchives(d inventory.Deletion) bool {
	return d.Met != inventory.Waived && p.OwnArchive() != ""
}

// Prove returns nil if a run in its grace may be purged now. It repeats the archives' check, which may take hours.
// If it is forced, it waits for no silent machine.
func (p *Purger) Prove(ctx context.Context, run uint64, d inventory.Deletion, force bool) error {
	if err := p.hindrance(run, d, force); err != nil || !p.restsOnArchives(d) {
		return err
	}
	if err := p.CheckArchives(ctx, run); err != nil {
		return err
	}
	return p.hindrance(run, d, force)
}

// WhyNotPurged says what a purge will wait for, besides its grace, or is empty.
func (p *Purger) WhyNotPurged(run uint64, d inventory.Deletion) string {
	if err := p.hindrance(run, d, false); err != nil {
		return err.Error()
	} else if p.restsOnArchives(d) {
		return findingOf(p.db, checkMemo(run), d.At).Problem
	}
	return ""
}

// hindrance is the part of Prove that asks nobody.
func (p *Purger) hindrance(run uint64, d inventory.Deletion, force bool) error {
	if d.Purged { // only late frames are left, and they have no catalog
		return nil
	}
	view := p.watch.Snapshot(run)
	for _, name := range view.Series(run, "") {
		if unknown := unknownTo(d, name.Stream, view.Summary(name)); !unknown.Empty() {
			return fmt.Errorf("frames %.100s of %s are unknown: bring back the machine that may have them, or apply "+
				"a cluster file without it. If the run was never ended, undelete it and end it", unknown, name.Stream)
		}
	}
	if store := p.awaitedStore(run); store != "" && !force {
		return fmt.Errorf("%s has been silent since before the run settled, and may have copies that the deletion "+
			"has not seen: bring it back, apply a cluster file without it, or give --now and --force", store)
	}
	if machine, _ := view.Awaited(run); machine != "" && !force {
		return fmt.Errorf("%s has not answered since the run's end, and may have frames that the deletion has not "+
			"seen: bring it back, apply a cluster file without it, or give --now and --force", machine)
	}
	if !p.restsOnArchives(d) {
		return nil
	}
	return p.awaitedTape(run, d)
}

// unknownTo is the frames of a stream that nothing accounts for. Those that a deletion saw are given up, whatever has
// since become of their copies.
func unknownTo(d inventory.Deletion, stream string, s *catalog.Summary) frame.Set {
	unknown := s.Expected().Minus(s.Saved).Minus(s.Held).Minus(s.Buffered).Minus(s.Lost)
	for _, seen := range d.Hidden {
		if seen.Stream == stream {
			unknown = unknown.Minus(seen.Frames)
		}
	}
	return unknown
}

// awaitedTape names an archive whose tape has yet to give the run back.
func (p *Purger) awaitedTape(run uint64, d inventory.Deletion) error {
	config := p.Config.Now()
	if f := SharedTapeOf(p.db, run, d); config.Archive.ProvesTape() && !f.Done {
		if f.Lost {
			return fmt.Errorf("%s. Undelete the run, copy that bundle again, and then delete the run again", f.Problem)
		}
		return fmt.Errorf("the tape at %s has yet to give back its bundles: %s", config.Archive.URL,
			cmp.Or(f.Problem, "it is about to be asked"))
	}
	record := p.watch.RunRecord(run)
	for _, site := range config.Sites {
		streams := slices.Collect(maps.Values(record.Retention.Archived[site]))
		if config.Retention.Archives[site].ProvesTape() && slices.ContainsFunc(streams, inventory.Archived.AwaitsTape) {
			return fmt.Errorf("%s's tape has yet to give back its bundles, which it is asked for once they have left "+
				"the archive's disk", site)
		}
	}
	return nil
}

// awaitedStore is a silent store whose copies of a run were never compared with the others. A purge could not name any
// Twins among them, and they would come back as late frames.
func (p *Purger) awaitedStore(run uint64) string {
	for _, s := range p.uncompared(run) {
		if !s.Up {
			return s.Name
		}
	}
	return ""
}

// uncompared is all the stores until a run has settled and its twins are noted, and then those that were silent
// at either time.
func (p *Purger) uncompared(run uint64) (stores []*catalog.Source) {
	record := p.watch.RunCopy(run)
	p.mu.Lock()
	unnoted := p.unnoted[run] // before the memo, which NoteTwins writes first
	p.mu.Unlock()
	unheard, _ := resultdb.Memo[[]string](p.db, unheardMemo(run))
	unheard = slices.Concat(record.Unheard, unheard)
	for _, s := range p.watch.Sources() {
		if s.Role == cluster.Store && (!record.Settled || unnoted || slices.Contains(unheard, s.Name)) {
			stores = append(stores, s)
		}
	}
	return stores
}

// repeatsChecks picks few keepers for that, since each check reads all that is on the archives' disks.
func (p *Purger) repeatsChecks() bool {
	sites := slices.Sorted(maps.Keys(p.Config.Now().Retention.Archives))
	return p.watch.MindsRuns() && (len(sites) == 0 || sites[0] == p.Self.Location)
}

// longestRecheck bounds the doubling pause after a check that has failed.
const longestRecheck = time.Hour

// beginCheck has a run purged if it passes the archives' check again, unless one is under way or has lately failed.
func (p *Purger) beginCheck(ctx context.Context, run uint64, d inventory.Deletion) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g := p.graces[run]; p.checking[run] || g.waited < g.recheckAt {
		return
	}
	p.checking[run] = true
	p.watch.Background.Go(func() {
		found := Finding{Deleted: d.At}
		if err := p.Prove(ctx, run, d, false); err != nil {
			p.Log.Warn("cannot yet purge a run", "run", run, "error", err)
			found.Problem = err.Error()
		} else {
			p.purge(ctx, run, d)
		}
		_ = noteFinding(ctx, p.db, checkMemo(run), found) // the next check repeats it
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.checking, run)
		if g := p.graces[run]; g.step == d.Step {
			g.pause = min(max(2*g.pause, time.Second), longestRecheck)
			g.recheckAt = g.waited + g.pause
			p.graces[run] = g
		}
	})
}
