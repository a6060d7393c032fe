package workdir

import (
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A process that is not watched could look at a link unnoticed. So above dir it gets whole copies, of all that its
// program is known to reach. Every other entry there is a gap: a link that leads nowhere, and shows whether it was
// followed or read. That voids the task, and later processes get the copy.

// A reach is the beginnings of absolute paths, sorted. One that ends in a slash is an entry, and all below it.
type reach []string

func (r reach) covers(path string) bool {
	return slices.ContainsFunc(r, func(start string) bool { return strings.HasPrefix(path+"/", start) })
}

func (r reach) leadsThrough(path string) bool {
	return slices.ContainsFunc(r, func(start string) bool { return strings.HasPrefix(start, path+"/") })
}

func (r reach) with(more ...string) reach {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r, more))))
}

// isPartial reports whether a directory's mirror may have gaps.
func (d *Dir) isPartial(dir string) bool {
	return !d.watched && !within(d.home, dir) && !d.reached.covers(dir)
}

// planReach decides what the next process gets from above dir.
func (d *Dir) planReach() error {
	d.source.mu.Lock()
	all := d.source.reached
	d.source.mu.Unlock()
	all = all.with(d.startsAbove(d.source.mentioned(d.small))...)
	if slices.Equal(all, d.reached) {
		return nil
	}
	for _, start := range all {
		if err := d.checkRoomFor(start); err != nil {
			return err
		}
	}
	d.reached, d.tree = all, newMirror("/")
	return nil
}

// startsAbove makes mentions absolute. It leaves out those that lead into dir, or to nothing.
func (d *Dir) startsAbove(mentions []string) (starts []string) {
	for _, mention := range mentions {
		dir, name := filepath.Split(mention)
		dir = filepath.Join(d.home, dir)
		start := strings.TrimSuffix(dir, "/") + "/" + name
		if !within(d.home, dir) && len(entriesAt(start)) > 0 {
			starts = append(starts, start)
		}
	}
	return starts
}

// entriesAt gives the topmost paths that begin in some way.
func entriesAt(start string) (paths []string) {
	if path := filepath.Clean(start); !strings.HasSuffix(start, "/") {
		paths = someEntries(filepath.Dir(start), maxLargePaths)
	} else if stampOf(unix.Lstat, path) != (stamp{}) {
		paths = []string{path}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !(reach{start}).covers(path) })
}

// checkRoomFor fails unless all the paths that begin in some way can be copied.
func (d *Dir) checkRoomFor(start string) error {
	room, paths := d.source.roomAt(d.root), maxLargePaths
	for _, top := range entriesAt(start) {
		err := filepath.WalkDir(top, func(path string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() && (path == d.home || d.source.Apart(path)) {
				return fs.SkipDir
			}
			if info, err := e.Info(); err == nil {
				room -= roomFor(info.Size())
			}
			if paths--; paths < 0 || room < 0 || isSystemEntry(path) {
				return fmt.Errorf("%s is above the program's dir, and is %w: have the program name it by an "+
					"absolute path", top, ErrTooLarge)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// extendReach has later processes get more copies. It says why this one's task does not count.
func (d *Dir) extendReach(start string) error {
	if err := d.checkRoomFor(start); err != nil {
		return err
	}
	d.source.mu.Lock()
	defer d.source.mu.Unlock()
	d.source.reached = d.source.reached.with(start)
	return fmt.Errorf("the program may need %s, so each task now gets a copy", filepath.Clean(start))
}

// A MentionCheck fails if a task's parameters name something above dir that its process was not given.
type MentionCheck func(parameters iter.Seq[string]) error

// MentionCheck returns that of the last Reset. It still holds when the Dir has gone on to another process.
func (d *Dir) MentionCheck() MentionCheck {
	d.mu.Lock()
	defer d.mu.Unlock()
	return (&Dir{source: d.source, root: d.root, home: d.home, watched: d.watched, reached: d.reached}).checkMentions
}

func (d *Dir) checkMentions(parameters iter.Seq[string]) (err error) {
	if d.watched {
		return nil
	}
	for text := range parameters {
		for _, start := range d.startsAbove(mentionsIn(text)) {
			if slices.ContainsFunc(entriesAt(start), d.isPartial) {
				err = worse(err, d.extendReach(start))
			}
		}
	}
	return err
}

// gapText is what the link of a gap says. Where following it would leave no sign, it has to lead to its source.
func (d *Dir) gapText(source string) string {
	const nowhere = os.DevNull + "/not-copied"
	d.source.trial.Do(func() {
		var link unix.Stat_t
		trial := d.root + ".trial"
		defer os.Remove(trial)
		d.source.seesFollowing = os.Symlink(nowhere, trial) == nil && markUntouched(trial, untouched) == nil &&
			unix.Stat(trial, &link) != nil && unix.Lstat(trial, &link) == nil && link.Atim.Nano() != untouched
	})
	if d.source.seesFollowing {
		return nowhere
	}
	return source
}
