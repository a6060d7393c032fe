package workdir

import (
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
)

// A version changes whenever anything of a source does that a mirror may have. The zero version matches none.
type version uint64

// A lastVersion lets one look at a source serve all the tasks that were given out before it, in all processes.
type lastVersion struct {
	mu      sync.Mutex
	version version
	began   time.Time
}

var seed = maphash.MakeSeed()

// versionSince is the source's at some moment after the given one.
func (s *Source) versionSince(moment time.Time) version {
	last := &s.last
	last.mu.Lock()
	defer last.mu.Unlock()
	if !last.began.After(moment) {
		last.began = time.Now()
		last.version = versionOf(s.mirrored()...)
	}
	return last.version
}

func (s *Source) mirrored() (paths []iter.Seq[string]) {
	for _, v := range []*survey{s.surveyed.Load(), s.enlarged.Load()} {
		if v != nil {
			paths = append(paths, maps.Keys(v.dirs), maps.Keys(v.files))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	learned := slices.AppendSeq(slices.Collect(maps.Keys(s.written)), maps.Keys(s.seen))
	home := s.surveyed.Load().home
	return append(paths, slices.Values(slices.DeleteFunc(learned, func(p string) bool { return !within(home, p) })))
}

func versionOf(all ...iter.Seq[string]) (sum version) {
	for _, paths := range all {
		for path := range paths {
			s := settledStamp(path)
			if s.changed == 0 && s.inode != 0 {
				return 0
			}
			sum += version(maphash.Comparable(seed, s))
		}
	}
	return sum
}
