package workdir

import (
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A link reads like its file, but it does not look like it. A process can tell in two ways: it asks what is at that
// path (see NoteLook), or it lists the directory. Either voids its task, and later processes get a better likeness.

// A likeness is how much of its source an entry has to show.
type likeness int

const (
	linked likeness = iota
	shaped          // a directory is a mirror, and a file is hollow: it has the source's size and time, and no bytes
	filled          // a file is a copy
)

// maxFilledUnasked bounds the bytes that are copied only because their files were looked at.
const maxFilledUnasked = 4 * maxSmallBytes

// NoteLook is told of each path that the process is about to inspect without following a link there.
// It reports whether that is a stand-in. The process must then be stopped: if it copied the link, and emptied its copy,
// it would empty the source.
func (d *Dir) NoteLook(path string) (standIn bool) {
	inode, standIn := standInAt(path)
	if standIn {
		d.looked.Store(inode, nil)
	}
	return standIn
}

// MayBeAStandIn goes by a path's last name alone. If it is false, NoteLook need not be told.
func (d *Dir) MayBeAStandIn(path string) bool { return d.source.names.of(path).Load() }

// standInNames has a mark for the name of each stand-in that was ever made. Many names share a mark.
type standInNames [1 << 13]atomic.Bool

func (all *standInNames) of(path string) *atomic.Bool {
	return &all[maphash.String(seed, filepath.Base(path))%uint64(len(all))]
}

func standInAt(path string) (inode uint64, is bool) {
	var info unix.Stat_t
	err := unix.Lstat(path, &info)
	return info.Ino, err == nil && info.Mode&unix.S_IFMT == unix.S_IFLNK && info.Mtim.Nano() == improvable
}

// improvable is the time of modification by which NoteLook knows a link that could be a better likeness.
const improvable = 2 * untouched

func (e *entry) isImprovable() bool { return e.feigned && e.likeness == linked }

// NoteListing is told of each directory that the process is about to list, if SetWatched has asked for that.
func (d *Dir) NoteListing(path string) { d.listed.Store(idOf(path), nil) }

type fileID struct{ device, inode uint64 }

func idOf(path string) fileID {
	var info unix.Stat_t
	_ = unix.Stat(path, &info)                // that of a missing file is zero
	return fileID{uint64(info.Dev), info.Ino} //nolint:unconvert // the type differs between systems
}

func (d *Dir) wasListed(m *mirror) bool {
	if !d.toldOfListings {
		return m.listing.tripped(d.place(m.source))
	}
	_, listed := d.listed.Load(idOf(d.place(m.source)))
	return listed
}

// checkNotSwept fails if the tripwires may have been tripped by somebody else, such as an operator who ran du.
// That one comes from above. Later processes are then watched more closely, which tells who lists what.
func (d *Dir) checkNotSwept() error {
	if !d.watched || d.toldOfListings || !d.wasListed(d.tree) {
		return nil
	}
	d.source.swept.Store(true)
	return errors.New("somebody has listed the directories above its working directory")
}

func (s *Source) likenessOf(path string) likeness {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen[path]
}

// checkLooks fails if the process may have seen that an entry of a mirror, or of one below it, is not the real thing.
func (d *Dir) checkLooks(m *mirror) (err error) {
	listed := d.wasListed(m)
	if listed && d.isPartial(m.source) {
		if d.leadsHome(m.source) {
			return errAbove(m.source)
		}
		return d.extendReach(m.source + "/")
	}
	for _, e := range m.entries {
		if e.below != nil {
			err = worse(err, d.checkLooks(e.below))
		} else if e.gap && d.followed(e) {
			err = worse(err, d.extendReach(e.source+"/"))
		} else if wanted := d.wanted(e, listed); wanted > e.likeness {
			err = worse(err, d.source.improve(e.source, wanted, d.root))
		}
	}
	return err
}

// wanted is the likeness that an entry should have had, for what the process has done.
func (d *Dir) wanted(e *entry, listed bool) likeness {
	if e.opening != nil && (e.opening.tripped(d.place(e.source)) || !d.intact(e)) {
		return filled
	}
	if !e.isImprovable() {
		return linked
	}
	if _, looked := d.looked.Load(e.made.inode); listed || looked {
		return shaped
	}
	return linked
}

// improve has later processes get a better likeness of a path. It says why this one's task does not count.
func (s *Source) improve(path string, wanted likeness, root string) error {
	var size int64
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		size = info.Size()
	}
	room, unasked := s.roomAt(root), min(maxFilledUnasked, scratchSize(root)/scratchShare)
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > 0 && s.seenBytes+size <= unasked { // the files of /proc seem empty
		wanted = filled
	}
	if wanted > s.seen[path] {
		if wanted < filled {
			size = 0
		}
		if len(s.seen) >= maxLargePaths || s.seenBytes+size > room {
			return errTooLarge(path)
		}
		s.seen[path], s.seenBytes = wanted, s.seenBytes+size
	}
	return fmt.Errorf("the program looked at a stand-in for %s, so each task now gets a better one", path)
}

// hollow makes an entry look like its source, if that is a plain file.
func (d *Dir) hollow(e *entry) (made bool, err error) {
	before := settledStamp(e.source)
	info, err := os.Stat(e.source)
	if err != nil || !info.Mode().IsRegular() {
		return false, nil
	}
	if err := d.install(e, info, before, func(to *os.File) error { return to.Truncate(info.Size()) }); err != nil {
		return false, err
	}
	e.opening, err = armForOpening(d.place(e.source))
	return true, err
}
