package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// checkedFiles is how many of the newest data files Open looks into.
const checkedFiles = 1024

// Open begins to use a directory, and makes it if need be. Changed is not called for what Open finds: ask Holdings.
func Open(dir string, opt Options) (d *Disk, err error) {
	if opt.FS != nil {
		d, err = open(opt.FS, opt, defaultLimits)
	} else {
		d, err = openDir(dir, opt)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the disk in %s: %w", dir, err)
	}
	go d.reclaimUntilClosed()
	return d, nil
}

// Exists reports whether a Disk has been made in a directory.
func Exists(dir string) bool {
	data, _ := os.Stat(filepath.Join(dir, dataDir))
	damaged, _ := os.Stat(filepath.Join(dir, damagedDir))
	return data != nil && damaged != nil
}

// openDir checks, claims and opens a real directory, all through one handle.
func openDir(dir string, opt Options) (*Disk, error) {
	root, err := statefile.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	var claim io.Closer = io.NopCloser(nil)
	var fs filesystem = osFS{root}
	if opt.readOnly {
		fs = readOnlyFS{osFS{root}}
	}
	// The format comes first, since a claim writes to the directory.
	if err = checkFormat(fs); err == nil && opt.Claim != nil {
		claim, err = opt.Claim(root)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	release := func() error { return errors.Join(claim.Close(), root.Close()) }
	d, err := open(fs, opt, defaultLimits)
	if err != nil {
		return nil, errors.Join(err, release())
	}
	d.release = release
	return d, nil
}

func open(fs filesystem, opt Options, limits limits) (*Disk, error) {
	lag := newLagMeter()
	d := &Disk{
		fs: timedFS{fs, lag}, lag: lag, limits: limits, corrupt: cmp.Or(opt.corrupt, &atomic.Int64{}),
		allowance: cmp.Or(opt.allowance, &allowance{readSoon: opt.ReadSoon}),
		logger:    cmp.Or(opt.Log, slog.New(slog.DiscardHandler)),
		changed:   func(frame.Series, frame.Holding) {}, release: func() error { return nil },
		index: newIndex(), space: newSpace(), cache: map[extent][]entry{}, recents: recents{}, trailers: map[extent]blockSums{},
		blocks: map[blockID][]byte{}, lost: map[extent]pageID{}, largeNotes: map[string][]byte{},
		stop: make(chan struct{}), stopped: make(chan struct{}), cluster: opt.Cluster,
		readOnly: opt.readOnly, unlogged: opt.readOnly,
	}
	d.packed.disk, d.aligned.disk, d.aligned.direct = d, d, true
	if err := d.recover(); err != nil {
		return nil, errors.Join(err, d.closeLog())
	}
	d.opened = true
	for at := range d.lost { // the rebuild has found their copies
		d.forgetLostPage(at)
	}
	d.measureRoom()
	d.onSetAside = opt.SetAside
	if opt.Changed != nil {
		d.changed = opt.Changed
	}
	return d, nil
}

// recover reads the log, mends the index, and marks unused data files as garbage. It has the Disk to itself, and so needs no turn of commits.
func (d *Disk) recover() error {
	if err := checkFormat(d.fs); err != nil {
		return err
	}
	// An earlier build moved a disk's files there one by one. The rest would look like a damaged disk.
	if names, _ := d.fs.List("."); slices.Contains(names, "setting-aside") {
		return errors.New("an earlier build stopped while it set this disk aside; nothing was changed. " +
			"Move what is in setting-aside/ back up, and remove that directory")
	}
	// The sync of "." also covers a log that was renamed just before a kill.
	if err := errors.Join(d.fs.Mkdir(dataDir), d.fs.Mkdir(damagedDir), d.fs.SyncDir(".")); err != nil {
		return err
	}
	files, err := listData(d.fs)
	if err != nil {
		return err
	}
	slices.Sort(files)
	if len(files) > 0 {
		d.space.lastFile = files[len(files)-1]
	}
	if err := d.findSecret(len(files) > 0); err != nil {
		return err
	}
	past, err := d.replay(len(files) > 0)
	if err != nil {
		return err
	}
	if err := d.loadLargeNotes(); err != nil {
		return err
	}
	if err := d.mend(files, past); err != nil {
		return err
	}
	if d.unlogged && len(files) > 0 {
		d.index.damaged = true // so that the next Open does whatever could not be written
	}
	if d.index.damaged {
		clear(d.space.garbage) // the files that it is in may have forgotten copies too
		return nil
	}
	for _, id := range files {
		if d.index.files[id] == 0 {
			d.space.discard(extent{File: id})
		}
	}
	return nil
}

// replayed is what the log says beyond the index.
type replayed struct {
	lastFile uint64   // of the snapshot
	puts     []change // since the snapshot
}

// replay builds the index from the log.
func (d *Disk) replay(expected bool) (past replayed, err error) {
	f, err := d.fs.Open(logName, false)
	if errors.Is(err, os.ErrNotExist) {
		d.index.damaged = expected
		return past, nil
	} else if err != nil {
		return past, err
	}
	d.log = &logFile{file: f, secret: d.secret}
	size, err := f.Size()
	if err != nil {
		return past, err
	}
	data, holes, err := readAround(f, 0, size)
	if err != nil {
		return past, err
	}
	var last []byte
	for offset, payload := range d.secret.envelopes(data, place{}, mirrored) {
		// A crash tears only the last batch. Anything else that is missing was damaged.
		holes = holes || offset != d.log.end
		d.log.end = offset + envelopeSize(len(payload), mirrored)
		if offset == 0 {
			past.lastFile, err = d.restore(payload)
		} else {
			past.puts, err = d.redo(payload, past.puts)
			last = payload
		}
		if err != nil {
			return past, fmt.Errorf("the log, at %d: %w", offset, err)
		}
	}
	_, freed := d.index.settle()
	d.space.discard(freed...)
	if holes || d.log.due == 0 { // or there was no snapshot
		d.index.damaged = true
		d.setAsideLog()
		return past, d.closeLog()
	}
	d.log.allocated = int64(len(data))
	_ = f.Allocate(0, d.log.allocated) // a copied log has holes for a reserve
	if last == nil {
		return past, nil
	}
	// The last batch may be only in the page cache, even marked clean by a sync
	// that failed. It is written again, for from now on it is vouched for.
	d.log.end -= envelopeSize(len(last), mirrored)
	return past, d.log.append(last)
}

// restore takes the index from the snapshot at the start of the log.
func (d *Disk) restore(payload []byte) (lastFile uint64, err error) {
	x, s, err := decodeSnapshot(payload)
	if err != nil {
		return 0, err
	}
	d.index, d.log.due = x, d.limits.due(d.log.end)
	d.space.lastFile = max(d.space.lastFile, s.LastFile)
	maps.Copy(d.space.accounts, s.Open)
	return s.LastFile, nil
}

// redo applies one batch of the log, and adds its puts to the given ones.
func (d *Disk) redo(batch []byte, puts []change) ([]change, error) {
	changes, err := decodeChanges(batch)
	if err == nil {
		err = d.loadFor(changes)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range changes {
		d.apply(c)
		if c.Op == opPut {
			puts = append(puts, c)
			d.space.lastFile = max(d.space.lastFile, c.Entry.At.File)
		}
	}
	return puts, nil
}

// readAround reads part of a file. It gives zeros for what the device cannot read, and says whether there were such holes.
func readAround(f file, from, to int64) (data []byte, holes bool, err error) {
	data = make([]byte, max(to-from, 0))
	for done := 0; done < len(data); {
		n, err := twice(func() (int, error) {
			n, err := f.ReadAt(data[done:], from+int64(done))
			return n, unreadable(err)
		})
		done += n
		if errors.Is(err, ErrCorrupt) {
			done, holes = done+alignment, true
		} else if err != nil {
			return nil, false, err
		}
	}
	return data, holes, nil
}

// mend makes the index agree with the data files. After a crash it finds at most the
// last few records; the rest is for damage, and for a directory that was copied while in use.
func (d *Disk) mend(files []uint64, past replayed) error {
	x := d.index
	x.damaged = x.damaged || slices.ContainsFunc(x.missing, func(id uint64) bool { return listed(files, id) })
	if !x.damaged {
		if err := d.salvage(files, past.lastFile); err != nil {
			return err
		}
	}
	known := len(x.missing)
	for id := range x.files {
		if !listed(files, id) {
			x.missing = append(x.missing, id)
		}
	}
	if len(x.missing) > known || x.damaged || d.readOnly { // a rescue has no later chance to find a lost page
		if err := d.recount(files); err != nil {
			return err
		}
	}
	if d.log == nil || x.damaged {
		if err := d.ifRoom(d.checkpoint); err != nil {
			return err
		}
	}
	if err := d.checkNewest(past.puts); err != nil || !x.damaged {
		return err
	}
	return d.rebuild(files)
}

// ifRoom makes a part of the mending durable. Once there is no room for one, the rest is done in memory alone, so that
// the index is whole all the same. The log is then closed: the first change begins a new one, with that index in it.
func (d *Disk) ifRoom(write func() error) error {
	if d.unlogged {
		return nil
	}
	err := write()
	if !errors.Is(err, ErrFull) {
		return err
	}
	d.logger.Error("no room for the index; until there is, the disk only gives out its copies", "error", err)
	d.unlogged = true
	return d.closeLog()
}

// amend makes the changes that Open has found necessary.
func (d *Disk) amend(changes []change) error {
	for some := range slices.Chunk(changes, maxChanges) {
		if err := d.ifRoom(func() error { return d.commit(some...) }); err != nil {
			return err
		}
		if !d.unlogged {
			continue
		}
		if err := d.loadFor(some); err != nil {
			return err
		}
		d.mu.Lock()
		for _, c := range some {
			d.apply(c)
		}
		d.index.settle()
		d.mu.Unlock()
	}
	return nil
}

// checkNewest drops copies whose records had not yet been written when their
// file was copied. In each file it goes backwards, until it meets a trailer.
func (d *Disk) checkNewest(puts []change) error {
	slices.SortFunc(puts, func(a, b change) int {
		return cmp.Or(cmp.Compare(b.Entry.At.File, a.Entry.At.File), cmp.Compare(b.Entry.At.Offset, a.Entry.At.Offset))
	})
	sound := map[uint64]bool{}
	for _, c := range puts {
		id, key := c.Entry.At.File, c.Series.At(c.Entry.N)
		if sound[id] || d.index.files[id] == 0 || len(sound) == checkedFiles {
			continue
		}
		e, err := d.find(key, c.Entry.Sum)
		if err != nil {
			return err
		}
		if e.At != c.Entry.At {
			continue
		}
		if d.hasTrailer(e) {
			sound[id] = true
		} else if r, err := d.Read(key, e.Sum); err == nil { // which drops it, unless its bytes are right
			_ = r.Close()
		}
	}
	return nil
}

func (d *Disk) hasTrailer(e entry) bool {
	f, err := d.fs.Open(dataName(e.At.File), direct(e.Size))
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = d.secret.readBlockSums(f, e)
	return err == nil
}
