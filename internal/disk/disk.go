// Package disk keeps durable copies on one machine, one file for each.
package disk

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// The errors that callers tell apart, with errors.Is.
var (
	ErrNotFound = errors.New("no such copy on this disk")
	ErrCorrupt  = errors.New("copy is corrupt")
	ErrFull     = errors.New("disk is full")
)

// Options are a Disk's links to its owner.
type Options struct {
	Log *slog.Logger
	// Changed is called after each durable change, in order. It must not call the Disk.
	Changed func(frame.Series, frame.Holding)
}

// A Disk is the copies in one directory. A file's name describes its copy.
type Disk struct {
	dir string
	opt Options

	change   sync.Mutex // held from a rename until it is durable
	mu       sync.Mutex
	copies   map[frame.Key][]frame.Copy
	holdings map[frame.Series]frame.Holding
}

const nameFormat = "%d =%s %s %d %s %d %d %d %d"

func (d *Disk) path(c frame.Copy) string {
	k := c.Key
	return filepath.Join(d.dir, "copies", fmt.Sprintf(nameFormat, k.Run, k.Pass+"=", k.Stream, k.N, c.Sum, c.Adler, c.Size, c.Closed, uint8(c.Mark)))
}

// Open lists the directory.
func Open(dir string, opt Options) (*Disk, error) {
	d := &Disk{dir: dir, copies: map[frame.Key][]frame.Copy{}, holdings: map[frame.Series]frame.Holding{}}
	err := os.RemoveAll(filepath.Join(dir, "tmp"))
	for _, sub := range []string{"copies", "notes", "tmp"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(dir, sub), 0o755), d.sync(sub))
	}
	files, listErr := os.ReadDir(filepath.Join(dir, "copies"))
	for _, f := range files {
		var c frame.Copy
		var sum string
		k := &c.Key
		if _, err := fmt.Sscanf(f.Name(), nameFormat, &k.Run, &k.Pass, &k.Stream, &k.N, &sum, &c.Adler, &c.Size, &c.Closed, &c.Mark); err == nil {
			k.Pass = strings.TrimSuffix(k.Pass, "=")
			c.Sum, _ = frame.ParseSum(sum)
			d.set(c, true)
		}
	}
	d.opt = opt
	return d, errors.Join(err, listErr, d.sync("."))
}

func (d *Disk) sync(sub string) error {
	f, err := os.Open(filepath.Join(d.dir, sub))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func full(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (d *Disk) set(c frame.Copy, present bool) {
	d.mu.Lock()
	s, n := c.Key.Series(), c.Key.N
	h := d.holdings[s]
	var now []frame.Copy
	for _, o := range d.copies[c.Key] {
		h.Marked[o.Mark] = h.Marked[o.Mark].Without(n)
		if o.Mark != frame.Released {
			h.Bytes -= o.Size
		}
		if o.Sum != c.Sum {
			now = append(now, o)
		}
	}
	if present {
		now = append(now, c)
	}
	slices.SortFunc(now, frame.Copy.Compare)
	decided := 0
	for _, o := range now {
		h.Marked[o.Mark] = h.Marked[o.Mark].With(n)
		if o.Mark != frame.Released {
			h.Bytes += o.Size
		}
		if o.Mark != frame.Pending {
			decided++
		}
	}
	if h.Doubled = h.Doubled.Without(n); decided > 1 {
		h.Doubled = h.Doubled.With(n)
	}
	d.copies[c.Key], d.holdings[s] = now, h
	d.mu.Unlock()
	if d.opt.Changed != nil {
		d.opt.Changed(s, h)
	}
}

func (d *Disk) find(key frame.Key, sum frame.Sum) (frame.Copy, bool) {
	all, _ := d.Stat(key)
	if i := slices.IndexFunc(all, func(c frame.Copy) bool { return c.Sum == sum }); i >= 0 {
		return all[i], true
	}
	return frame.Copy{}, false
}

// Stat lists every copy under a key, by Copy.Compare.
func (d *Disk) Stat(key frame.Key) ([]frame.Copy, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.copies[key]), nil
}

// List gives the copies of the first limit frames numbered from or more.
func (d *Disk) List(s frame.Series, from uint32, limit int) ([]frame.Copy, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var all frame.Set
	for _, set := range d.holdings[s].Marked {
		all = all.Union(set)
	}
	var out []frame.Copy
	for n := range all.Minus(frame.Span(0, from)).Lowest(limit).All() {
		out = append(out, d.copies[s.At(n)]...)
	}
	return out, nil
}

// Holdings is what the disk has of each series.
func (d *Disk) Holdings() map[frame.Series]frame.Holding {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.holdings)
}

// A Writer takes the bytes of one copy.
type Writer struct {
	d          *Disk
	key        frame.Key
	want, size int64
	file       *os.File
	hash       frame.Hasher
}

// Create begins a copy. The size is -1 if unknown.
func (d *Disk) Create(key frame.Key, size int64) (*Writer, error) {
	f, err := os.CreateTemp(filepath.Join(d.dir, "tmp"), "")
	return &Writer{d: d, key: key, want: size, file: f, hash: frame.NewHasher()}, full(err)
}

// ReadFrom appends r's bytes. After r fails, it may be called again to resume.
func (w *Writer) ReadFrom(r io.Reader) (int64, error) {
	n, err := io.Copy(io.MultiWriter(w.file, w.hash), r)
	w.size += n
	return n, full(err)
}

// Size counts the bytes taken so far.
func (w *Writer) Size() int64 { return w.size }

// Sum is the checksum of the bytes taken so far.
func (w *Writer) Sum() frame.Sum { return w.hash.Sum() }

// Abort discards the bytes. After Commit it does nothing.
func (w *Writer) Abort() {
	if w.file.Close() == nil {
		_ = os.Remove(w.file.Name())
	}
}

// Commit makes the copy durable, with c's Adler, Closed and Mark.
func (w *Writer) Commit(c frame.Copy) (frame.Copy, error) {
	defer w.Abort()
	if w.want >= 0 && w.size != w.want {
		return c, fmt.Errorf("%s: got %d bytes of %d", w.key, w.size, w.want)
	}
	c.Key, c.Sum, c.Size = w.key, w.Sum(), w.size
	if err := w.file.Sync(); err != nil {
		return c, full(err)
	}
	d := w.d
	d.change.Lock()
	defer d.change.Unlock()
	if old, ok := d.find(c.Key, c.Sum); ok && old.Mark != frame.Released {
		return old, nil
	} else if ok {
		_ = os.Remove(d.path(old))
	}
	if err := errors.Join(os.Rename(w.file.Name(), d.path(c)), d.sync("copies")); err != nil {
		return c, full(err)
	}
	d.set(c, true)
	return c, nil
}

// A Reader yields the verified bytes of one copy.
type Reader struct {
	*bytes.Reader
	copy frame.Copy
}

// Copy describes what is being read.
func (r *Reader) Copy() frame.Copy { return r.copy }

// Close ends the read.
func (r *Reader) Close() error { return nil }

// Read opens a copy.
func (d *Disk) Read(key frame.Key, sum frame.Sum) (*Reader, error) {
	d.change.Lock()
	c, ok := d.find(key, sum)
	f, err := os.Open(d.path(c))
	d.change.Unlock()
	if err == nil {
		defer f.Close()
	}
	if !ok || c.Mark == frame.Released {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	data := make([]byte, c.Size)
	if _, err := io.ReadFull(f, data); err != nil || frame.SumOf(data) != sum {
		return nil, errors.Join(ErrCorrupt, d.Delete(c))
	}
	return &Reader{bytes.NewReader(data), c}, nil
}

// Mark durably sets each copy's mark. Released frees the bytes.
func (d *Disk) Mark(copies ...frame.Copy) error {
	return d.update(copies, true, func(c *frame.Copy, mark frame.Mark) (bool, error) {
		if c.Mark == frame.Released {
			return false, nil
		}
		from := d.path(*c)
		c.Mark = mark
		if err := os.Rename(from, d.path(*c)); err != nil || mark != frame.Released {
			return true, err
		}
		return true, os.Truncate(d.path(*c), 0)
	})
}

// Delete removes each copy whose mark is still the given one.
func (d *Disk) Delete(copies ...frame.Copy) error {
	return d.update(copies, false, func(c *frame.Copy, mark frame.Mark) (bool, error) {
		if c.Mark != mark {
			return false, nil
		}
		return true, os.Remove(d.path(*c))
	})
}

func (d *Disk) update(copies []frame.Copy, present bool, do func(*frame.Copy, frame.Mark) (bool, error)) error {
	d.change.Lock()
	defer d.change.Unlock()
	for _, c := range copies {
		if old, ok := d.find(c.Key, c.Sum); ok {
			if changed, err := do(&old, c.Mark); err != nil {
				return full(err)
			} else if changed {
				d.set(old, present)
			}
		}
	}
	return d.sync("copies")
}

// DeleteRun removes every copy of a run.
func (d *Disk) DeleteRun(run uint64) error {
	var doomed []frame.Copy
	d.mu.Lock()
	for key, copies := range d.copies {
		if key.Run == run {
			doomed = append(doomed, copies...)
		}
	}
	d.mu.Unlock()
	return d.Delete(doomed...)
}

// PutNotes durably sets small values. A nil value deletes its note.
func (d *Disk) PutNotes(notes map[string][]byte) error {
	d.change.Lock()
	defer d.change.Unlock()
	tmp := filepath.Join(d.dir, "tmp", "note")
	for name, value := range notes {
		path := filepath.Join(d.dir, "notes", hex.EncodeToString([]byte(name)))
		if value == nil {
			_ = os.Remove(path)
		} else if err := errors.Join(os.WriteFile(tmp, value, 0o644), d.sync("tmp/note")); err != nil {
			return full(err)
		} else if err := os.Rename(tmp, path); err != nil {
			return full(err)
		}
	}
	return d.sync("notes")
}

// Notes is every note.
func (d *Disk) Notes() (map[string][]byte, error) {
	notes := map[string][]byte{}
	files, err := os.ReadDir(filepath.Join(d.dir, "notes"))
	for _, f := range files {
		name, _ := hex.DecodeString(f.Name())
		if notes[string(name)], err = os.ReadFile(filepath.Join(d.dir, "notes", f.Name())); err != nil {
			break
		}
	}
	return notes, err
}

// Usage is the bytes of all copies, and the filesystem's free bytes.
func (d *Disk) Usage() (used, free int64) {
	for _, h := range d.Holdings() {
		used += h.Bytes
	}
	var st syscall.Statfs_t
	_ = syscall.Statfs(d.dir, &st)
	return used, int64(st.Bavail) * int64(st.Bsize)
}

// Lag is how slow writes are. This layout does not measure it.
func (d *Disk) Lag() time.Duration { return 0 }

// Close ends the use of the disk.
func (d *Disk) Close() error { return nil }
