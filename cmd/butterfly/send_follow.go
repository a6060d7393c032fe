package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// followEvery is how often a directory is listed. Listing also works on network filesystems, where notifications do
// not.
const followEvery = 250 * time.Millisecond

// A listed is a file whose name matches the pattern.
type listed struct {
	fs.FileInfo
	n uint32 // if the pattern has a number
}

// A follower remembers what a directory's files were like when it last looked, by name.
type follower struct {
	dir     string
	pattern pattern
	numbers *numbering // if the pattern has no number
	writes  *writeWatch
	notes   io.Writer

	seen, sent map[string]listed
	owners     map[uint32]string // the file that was sent as each frame, if the pattern has a number
	// inPlace has the names that were written to, and not renamed to since. Nothing says when such a file is whole.
	// A name is true once the user has been told.
	inPlace map[string]bool
	odd     map[string]error // why some files that match cannot be sent
}

func newFollower(dir string, p pattern, notes io.Writer) (*follower, error) {
	writes, err := watchWrites(dir)
	return &follower{
		dir: dir, pattern: p, writes: writes, notes: notes,
		sent: map[string]listed{}, owners: map[uint32]string{}, inPlace: map[string]bool{},
	}, err
}

func (f *follower) close() {
	if f.writes.close(); f.numbers != nil {
		_ = f.numbers.file.Close() // each line has been synced
	}
}

// frames yields each file once. A command that is run again gives each the same number.
// An odd file does not stop the stream, but is an error at its end.
func (f *follower) frames(ctx context.Context) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		for {
			var removed []string
			due, err := f.look()
			for _, name := range due {
				next, err := f.read(name)
				if errors.Is(err, fs.ErrNotExist) {
					removed = append(removed, name)
					delete(f.owners, f.sent[name].n)
					delete(f.sent, name)
				} else if !yield(next, err) {
					return
				}
			}
			if len(removed) > 0 {
				const note = "Note: %d files were removed before they were read. The first is %s.\n"
				fmt.Fprintf(f.notes, note, len(removed), removed[0])
			}
			if err != nil || !clock.Sleep(ctx, followEvery) {
				yield(numbered{}, errors.Join(append(slices.Collect(maps.Values(f.odd)), err, context.Cause(ctx))...))
				return
			}
		}
	}
}

// read reads a file that is due, which may have waited long for its turn.
func (f *follower) read(name string) (next numbered, err error) {
	path := filepath.Join(f.dir, name)
	next.file = path
	if next.data, err = readWhole(path); err != nil {
		return next, err
	}
	if now, err := os.Stat(path); err == nil && !unchanged(f.sent[name].FileInfo, now) {
		return next, fmt.Errorf("%s is still being written, and was not sent", path)
	}
	if next.n = f.sent[name].n; f.numbers != nil {
		next.n, err = f.numbers.of(name)
	}
	return next, err
}

// list gives the files that can be frames. If two have one number, it has neither, unless one has been sent.
func (f *follower) list() (map[string]listed, error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return nil, err
	}
	now, odd, claims := map[string]listed{}, map[string]error{}, map[uint32]string{}
	for _, entry := range entries {
		name := entry.Name()
		n, matches, err := f.pattern.match(name)
		if entry.IsDir() || !matches && err == nil || f.isOwn(entry) {
			continue
		}
		if rival := cmp.Or(f.owners[n], claims[n], name); matches && rival != name {
			if err = fmt.Errorf("%s and %s would both be frame %d", rival, name, n); f.owners[n] == "" {
				delete(now, rival)
			}
		} else if matches && f.pattern.hasNumber {
			claims[n] = name
		}
		var info fs.FileInfo
		if err == nil {
			info, err = statFile(filepath.Join(f.dir, name))
		}
		if err == nil {
			now[name] = listed{info, n}
		} else if !errors.Is(err, fs.ErrNotExist) { // old files may be removed
			odd[name] = err
		}
	}
	f.warn(odd)
	return now, nil
}

// warn tells of each odd file once.
func (f *follower) warn(odd map[string]error) {
	for name, why := range odd {
		if f.odd[name] == nil {
			fmt.Fprintf(f.notes, "Warning: a file is not sent for now: %v.\n", why)
		}
	}
	f.odd = odd
}

// isOwn reports whether an entry is the record of the numbers, which is no frame whatever the pattern says.
func (f *follower) isOwn(entry fs.DirEntry) bool {
	return f.numbers != nil && entry.Name() == filepath.Base(f.numbers.file.Name())
}

// look names the files that are due, by their numbers or else oldest first. They were renamed into place,
// or were there from the start, and nobody is writing them.
// Writes from another machine show only as a change between two looks, so a file must also be as it was at the last.
func (f *follower) look() (due []string, _ error) {
	now, err := f.list()
	if err != nil {
		return nil, err
	}
	if err := f.noteWrites(now); err != nil {
		return nil, err
	}
	for name, file := range now {
		told, inPlace := f.inPlace[name]
		switch sent, isSent := f.sent[name]; {
		case isSent && !unchanged(sent.FileInfo, file):
			const cure = "write each file under a name that the pattern leaves out, and rename it when it is whole"
			return nil, fmt.Errorf("%s has changed since it was sent, and a frame cannot be changed: %s", name, cure)
		case isSent || told:
		case inPlace:
			f.inPlace[name] = true
			fmt.Fprintf(f.notes, "Note: %s is not sent, since it is written under its own name, and nothing says "+
				"when it is whole. When it is, rename it to .%[1]s and back.\n", name)
		case unchanged(f.seen[name].FileInfo, file) && !openForWriting(filepath.Join(f.dir, name)):
			if f.sent[name], due = file, append(due, name); f.pattern.hasNumber {
				f.owners[file.n] = name
			}
		}
	}
	slices.SortFunc(due, func(a, b string) int {
		return cmp.Or(cmp.Compare(now[a].n, now[b].n), now[a].ModTime().Compare(now[b].ModTime()), cmp.Compare(a, b))
	})
	f.seen = now
	return due, nil
}

func (f *follower) noteWrites(now map[string]listed) error {
	for name, file := range now {
		if seen, ok := f.seen[name]; ok && os.SameFile(seen.FileInfo, file.FileInfo) && seen.Size() != file.Size() {
			f.written(name)
		}
	}
	return f.writes.since(f.written, func(name string) { delete(f.inPlace, name) })
}

func (f *follower) written(name string) {
	if _, known := f.inPlace[name]; !known {
		f.inPlace[name] = false
	}
}
