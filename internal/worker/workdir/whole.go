package workdir

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A wholeCopy is the View of a process that has no overlay, and is not watched. It has all of dir, and above that all
// that the program is known to reach. Every other entry there is a gap: a link that leads nowhere, and shows whether
// it was followed or read. That voids the task, and later processes get the copy.
type wholeCopy struct {
	mu sync.Mutex
	*tree
	partial     map[string]*partialDir // those that have gaps, by their sources
	above, gaps []string
	// blind says that following a link leaves no sign here. A gap must then lead to its source.
	blind bool
}

type partialDir struct {
	listed  stamp
	listing *tripwire
}

const nowhere = os.DevNull + "/not-copied"

func newWhole(s *Source, home, root string) (View, error) {
	t, err := newTree(s, home, root)
	if err != nil {
		return nil, err
	} else if home == "/" {
		return nil, errTooLarge(home)
	}
	w := &wholeCopy{tree: t, partial: map[string]*partialDir{}, blind: !showsFollowing(root + ".trial")}
	if err := w.fillAll(home); err == nil {
		return w, w.surround()
	} else if !errors.Is(err, ErrTooLarge) || !s.canPlaceUnwatched(home, root) {
		return nil, err
	}
	w.entries[home].own = true
	o, err := newOverlay(s, home, root+".layers")
	return unwatchedOverlay{w, o}, errors.Join(err, w.surround())
}

// surround makes what lies above dir.
func (w *wholeCopy) surround() error {
	w.above = w.pathsAbove(w.source.mentioned(w.home, w.smallFiles()))
	for path := range w.source.reached.Range {
		w.above = append(w.above, path.(string))
	}
	for _, path := range w.above {
		if err := w.reach(path); err != nil {
			return err
		}
	}
	for path, e := range w.entries {
		if e.kind.IsDir() && e.filled {
			w.copied.Store(path, e.shaped)
		} else if e.kind.IsDir() && !e.own {
			w.partial[path] = &partialDir{}
		}
	}
	for _, all := range w.twins {
		_ = os.Remove(all.joined) // no more names are to come, and the workspace's files would count twice
	}
	return errors.Join(w.orderChanges(), w.makeGaps())
}

// orderChanges changes the copies in the order in which their sources were last changed, since no call sets that time.
func (w *wholeCopy) orderChanges() (err error) {
	changed := map[string]int64{}
	for path, e := range w.entries {
		if !e.own {
			changed[path] = cmp.Or(e.shaped.changed, stampOf(path).changed)
		}
	}
	inOrder := func(a, b string) int { return cmp.Compare(changed[a], changed[b]) }
	for _, path := range slices.SortedFunc(maps.Keys(changed), inOrder) {
		for range 2 { // Linux takes a time that is finer than a tick only where it would otherwise give the same again
			err = errors.Join(err, markUntouched(w.place(path), stampOf(w.place(path)).modified))
		}
	}
	return err
}

// smallFiles lists those of a dir that the program names, unless they are many.
func (w *wholeCopy) smallFiles() (files []string) {
	for path, e := range w.entries {
		if w.source.Dir != "" && len(w.entries) <= maxSmallPaths && e.kind.IsRegular() {
			files = append(files, path)
		}
	}
	return files
}

func (w *wholeCopy) reach(path string) error {
	path, err := w.follow(watch.Event{Path: w.place(path), Follows: true})
	if path == "" || err != nil {
		return err
	}
	return w.fillAll(path)
}

// pathsAbove gives those outside dir that some mentions may mean.
func (w *wholeCopy) pathsAbove(mentions []string) (paths []string) {
	for _, mention := range sortedOnce(mentions) {
		dir, start := filepath.Split(mention)
		if dir == "/" {
			paths = append(paths, w.smallAbove(start)...)
			continue
		}
		if dir = filepath.Join(w.home, dir); start == "" {
			paths = append(paths, dir)
			continue
		}
		found, _ := os.ReadDir(dir) // nor could the program list it
		for _, f := range found {
			if strings.HasPrefix(f.Name(), start) {
				paths = append(paths, filepath.Join(dir, f.Name()))
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return within(w.home, path) || stampOf(path) == stamp{} })
}

// smallAbove gives the directories of a name in those above dir. It is a guess, so none is large or a mount.
func (w *wholeCopy) smallAbove(name string) (paths []string) {
	for dir := filepath.Dir(w.home); dir != "/" && !w.source.HasMounts(dir); dir = filepath.Dir(dir) {
		path := filepath.Join(dir, name)
		if info, err := os.Lstat(path); err == nil && info.IsDir() && !within(path, w.home) &&
			w.fits(path, maxSmallPaths, maxSmallBytes) {
			paths = append(paths, path)
		}
	}
	return paths
}

// makeGaps adds one for each name that is new.
func (w *wholeCopy) makeGaps() (err error) {
	for dir, p := range w.partial {
		if p.listed == stampOf(dir) || err != nil {
			continue
		}
		p.listed = settledStamp(dir)
		found, _ := os.ReadDir(dir) // nor could the program list it
		for _, f := range found {
			err = errors.Join(err, w.makeGap(filepath.Join(dir, f.Name())))
		}
		if p.listing == nil && err == nil {
			p.listing, err = armForListing(w.place(dir))
		}
	}
	return err
}

func (w *wholeCopy) makeGap(path string) error {
	if w.entries[path] != nil {
		return nil
	}
	w.entries[path] = &entry{kind: os.ModeSymlink, own: true}
	text := nowhere
	if w.blind {
		text = path
	}
	if err := os.Symlink(text, w.place(path)); errors.Is(err, os.ErrExist) {
		return nil // the process had the name first
	}
	w.gaps = append(w.gaps, path)
	return markUntouched(w.place(path), untouched)
}

func wasFollowed(link string) bool {
	var info unix.Stat_t
	return unix.Lstat(link, &info) != nil || info.Atim.Nano() != untouched
}

func showsFollowing(trial string) bool {
	defer os.Remove(trial)
	return os.Symlink(nowhere, trial) == nil && markUntouched(trial, untouched) == nil &&
		unix.Access(trial, unix.F_OK) != nil && wasFollowed(trial)
}

func (*wholeCopy) Needs() watch.Extras { return watch.Extras{} }

func (*wholeCopy) Heeds(watch.Event) bool { return false }

func (*wholeCopy) Note(watch.Event) error { return nil }

func (w *wholeCopy) Outdated(func() []string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.hasOldCopies() || w.makeGaps() != nil
}

func (w *wholeCopy) CheckMentions(parameters iter.Seq[string]) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var missed []string
	for text := range parameters {
		missed = append(missed, slices.DeleteFunc(w.pathsAbove(mentionsIn(text)), w.has)...)
	}
	return w.learn(missed)
}

func (w *wholeCopy) Check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var missed []string
	for _, path := range w.gaps {
		if wasFollowed(w.place(path)) {
			missed = append(missed, path)
		}
	}
	for dir, p := range w.partial {
		if p.listing.tripped(w.place(dir)) {
			missed = append(missed, dir)
		}
	}
	return w.learn(missed)
}

// has reports whether a path above dir has been copied whole.
func (w *wholeCopy) has(path string) bool {
	return slices.ContainsFunc(w.above, func(top string) bool { return within(top, path) })
}

// learn has later processes get copies of some more paths. It says why this one's task does not count.
func (w *wholeCopy) learn(missed []string) (err error) {
	for _, path := range missed {
		if within(path, w.home) || !w.fits(path, maxPaths, w.room) {
			return fmt.Errorf("%s is above the program's dir, and is %w: have the program name it by an absolute path",
				path, ErrTooLarge)
		}
	}
	for _, path := range missed {
		w.source.reached.Store(path, nil)
		err = fmt.Errorf("%w: it may need %s", ErrInexact, path)
	}
	return err
}
