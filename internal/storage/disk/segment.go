package disk

import (
	"slices"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	maxSegment = 16 << 20

	// An aligned segment is allocated for this many records like its first, so
	// that a small disk with small frames is not taken up by room for later.
	segmentRecords = 32
)

// A segment is a data file while it is being written.
type segment struct {
	disk  *Disk
	id    uint64
	file  file
	size  int64 // allocated
	end   int64 // handed out
	users atomic.Int32
	// promised is its part of Disk.allocated.
	promised int64

	syncs  Group[struct{}]
	listed bool  // its name is durable
	failed error // of any sync so far
}

// newSegment makes a data file with one user. Direct writes to room that was
// allocated before can run side by side, and beside reads.
func (d *Disk) newSegment(allocate int64, direct bool) (*segment, error) {
	if err := d.keepSecret(); err != nil {
		return nil, err
	}
	d.mu.Lock()
	if d.closed {
		d.mu.Unlock()
		return nil, errClosed
	}
	s := &segment{disk: d, id: d.space.beginFile()}
	d.mu.Unlock()
	s.users.Store(1)
	var err error
	if s.file, err = d.fs.Create(dataName(s.id), direct); err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.space.writing, s.id) // and not endFile: a file of that name is somebody else's
		return nil, err
	}
	if allocate > 0 {
		if err = s.file.Allocate(0, allocate); err != nil {
			_ = d.fs.Remove(dataName(s.id)) // at once: it may have taken the last of the room
			s.letGo()
			return nil, err
		}
	}
	s.size, s.promised = allocate, allocate
	d.free.Add(-allocate)
	d.allocated.Add(allocate)
	return s, nil
}

func (s *segment) take(length int64) extent {
	at := extent{File: s.id, Offset: s.end, Length: length}
	s.end += length
	return at
}

// sync makes durable every write that has returned. One failure fails all later
// calls: the kernel reports lost writes once, and then calls the file clean.
func (s *segment) sync() error {
	return s.syncs.Join(struct{}{}, func([]struct{}) error {
		if s.failed == nil {
			s.failed = s.file.Sync()
		}
		if s.failed == nil && !s.listed {
			s.failed, s.listed = s.disk.fs.SyncDir(dataDir), true
		}
		return s.failed
	})
}

// An unwritten is part of a small record, which is written together with its neighbours. It may be empty.
type unwritten struct {
	bytes  []byte
	offset int64
	err    error
}

// writeAll makes one write of each run of adjacent parts, which come in their order.
func (s *segment) writeAll(records []*unwritten) {
	records = slices.DeleteFunc(records, func(r *unwritten) bool { return len(r.bytes) == 0 })
	for len(records) > 0 {
		var run [][]byte
		for end := records[0].offset; len(run) < min(len(records), maxRun) && records[len(run)].offset == end; {
			next := records[len(run)].bytes
			run, end = append(run, next), end+int64(len(next))
		}
		if len(run) == 1 || s.file.WriteRun(run, records[0].offset) != nil {
			for _, r := range records[:len(run)] { // some may fit
				_, r.err = s.file.WriteAt(r.bytes, r.offset)
			}
		}
		records = records[len(run):]
	}
}

// maxRun is well within the parts that one system call takes.
const maxRun = 256

// writeVisibly writes in two halves what might take a crawling disk so long that it seemed to hang.
func (s *segment) writeVisibly(p []byte, offset int64) error {
	var half int64
	if s.disk.backlog.timeFor(int64(len(p))) > timing.DiskHang/2 {
		half = alignDown(int64(len(p) / 2))
	}
	if half > 0 {
		if _, err := s.file.WriteAt(p[:half], offset); err != nil {
			return err
		}
	}
	_, err := s.file.WriteAt(p[half:], offset+half)
	return err
}

// void wipes the trailer of a record that the log had no room for. Its sender is told
// that it was refused, and with no room for a checkpoint, the next Open would recover it.
func (s *segment) void(at extent, size int64) {
	from := at.Offset + size
	if direct(size) {
		from = alignDown(from)
	}
	if _, err := s.file.WriteAt(makeAligned(int(at.end()-from)), from); err == nil {
		_ = s.sync() // at worst it is recovered, and a verified copy supersedes a loss record
	}
}

// letGo ends one use. A user stays until the index has whatever it wrote.
func (s *segment) letGo() {
	if s.users.Add(-1) > 0 {
		return
	}
	s.disk.allocated.Add(-s.promised)
	_ = s.file.Close() // all that counts in it is synced
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	s.disk.space.endFile(s.id)
}

// A lane puts the records of many writers into one segment after another, so
// that they share a file and its syncs.
type lane struct {
	disk   *Disk
	direct bool
	mu     ioLock
	open   *segment
}

// take finds a place for a record. The caller must let go of the segment.
func (l *lane) take(length int64) (*segment, extent, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.open; s != nil && (s.end+length > maxSegment || l.direct && s.end+length > s.size) {
		l.sealLocked()
	}
	if l.open == nil {
		var err error
		if l.open, err = l.begin(length); err != nil {
			return nil, extent{}, err
		}
		l.disk.allocated.Add(-l.open.promised) // a shared segment is promised to no copy
		l.open.promised = 0
	}
	l.open.users.Add(1)
	return l.open, l.open.take(length), nil
}

func (l *lane) begin(first int64) (*segment, error) {
	if !l.direct {
		return l.disk.newSegment(0, false)
	}
	_, room := l.disk.room()
	return l.disk.newSegment(max(first, alignDown(min(first*segmentRecords, maxSegment, room))), true)
}

func anySegment(*segment) bool { return true }

// seal ends the open segment, if it is such a one.
func (l *lane) seal(such func(*segment) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open != nil && such(l.open) {
		l.sealLocked()
	}
}

func (l *lane) sealLocked() {
	s := l.open
	l.open = nil
	if s.end < s.size {
		l.disk.discard(s.take(s.size - s.end))
	}
	s.letGo()
}
