// Package disk keeps durable copies on one machine, for buffers and stores.
//
// A Disk is one directory. An Array is all the disks of a machine: it watches
// them, and goes on without those that fail or hang.
//
// Bytes go into data files: a shared segment for a small copy, a file of its
// own for a large one. What the disk holds is decided by one log of changes,
// and the index is that log's outcome. docs/formats.md has the formats.
// Everything follows from four rules:
//
//  1. Bytes are durable before the log names them.
//  2. A change is durable before the index shows it.
//  3. Space is given back only once no durable log can name it, and never just
//     because the log is silent about it. No record is ever overwritten.
//  4. Nothing waits for the disk while it holds Disk.mu.
package disk

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
)

var (
	// ErrNotFound means that the copy is not here, or is Released.
	ErrNotFound = errors.New("no such copy on this disk")
	// ErrCorrupt means that the copy was here, and its bytes cannot be trusted.
	ErrCorrupt = errors.New("corrupt on disk")
	// ErrFull means that the filesystem has no room. The same call may succeed later.
	ErrFull = vfs.ErrFull
	// ErrOutOfService means that the disk has failed, or hangs.
	ErrOutOfService = errors.New("disk is out of service")
	// ErrNotMounted means that a disk's directory is no mount point.
	ErrNotMounted = errors.New("nothing is mounted there")

	errClosed = errors.New("disk is closed")
)

// Options are a Disk's links to its owner. All may be left out.
type Options struct {
	Log *slog.Logger
	// Changed is called after each durable change to a holding, in order, and
	// before the call that made the change returns. It must not call the Disk.
	Changed func(frame.Series, frame.Holding)
	// SetAside, if set, is called once a corrupt copy has left its holding.
	SetAside func(frame.Key)
	// ReadSoon says that most copies are read just after they are written, as a
	// buffer's are. They then stay in memory for two seconds, as far as they fit.
	// Otherwise, they stay for less, and only while such reads have lately been seen.
	ReadSoon bool
	// Claim reserves the directory for this process, until its result is closed. Nothing is written before.
	Claim func(*os.Root) (io.Closer, error)
	// Cluster is kept with the disk's secret, for ClusterOf.
	Cluster string

	readOnly  bool          // see OpenToRead
	corrupt   *atomic.Int64 // counts the copies set aside, on all the disks of an Array
	allowance *allowance    // likewise shared
	// FS, if set, stands in for the directory, as in a simulation.
	FS vfs.FS
}

// A Disk is the copies and notes in one directory. It is safe for concurrent
// use. A change that returned an error may still show after the next Open.
type Disk struct {
	fs         filesystem
	logger     *slog.Logger
	changed    func(frame.Series, frame.Holding)
	onSetAside func(frame.Key)
	lag        *lagMeter
	limits     limits
	allowance  *allowance
	corrupt    *atomic.Int64
	probes     Group[struct{}]
	failed     atomic.Pointer[error]
	release    func() error // gives up the directory

	// These do not change once Open has returned.
	opened   bool
	readOnly bool
	rebuilt  bool // the index was made anew from the data files
	unlogged bool // see ifRoom

	cluster       string
	secret        secret
	secretKept    atomic.Bool
	keepingSecret ioLock

	// free is what the filesystem has. promised is the size of the unfinished copies, and
	// allocated is the part of that which the filesystem has already given them.
	free, promised, allocated atomic.Int64
	// refused is the size of a copy for which the filesystem had no room, whatever it calls free, until that much fits
	// again.
	refused atomic.Int64
	pace    pace
	backlog backlog

	recomputing ioLock // the block checksums of a copy whose trailer is damaged

	noting ioLock // one PutNotes at a time, so that each knows which files it replaces

	packed, aligned lane
	packings        Group[*packing]

	// Whoever has the turn of commits is the only one to touch these, and the
	// only one to change the index, which it may therefore read without mu.
	commits Group[*request]
	log     *logFile // nil until a checkpoint has begun one
	inDoubt []extent // named by an append that failed, but may have reached the disk

	mu          sync.Mutex
	index       *index
	space       *space
	cache       map[extent][]entry // pages lately read
	lastWritten lastWritten
	lost        map[extent]pageID // pages that could not be read, and are kept in use to be tried again
	recents     recents
	trailers    map[extent]blockSums // lately read or recomputed, for the readers of a copy's other pieces
	blocks      map[blockID][]byte   // lately read for a small range, and verified
	closed      bool

	largeNotes map[string][]byte // by the name of their file

	stop, stopped chan struct{}
}

// Select lists the copies of some frames of a series, in order.
func (d *Disk) Select(s frame.Series, frames frame.Set) (copies []frame.Copy, _ error) {
	if err := d.eachEntry(s, frames, func(e entry) { copies = append(copies, e.copy(s)) }); err != nil {
		return nil, err
	}
	return copies, nil
}

func (d *Disk) eachEntry(s frame.Series, frames frame.Set, see func(entry)) error {
	for _, id := range pagesOf(s, frames) {
		entries, err := d.entries(id, frame.Range{From: frames[0].From, To: frames.End()})
		if err != nil {
			return err
		}
		for _, e := range entries {
			if frames.Has(e.N) {
				see(e)
			}
		}
	}
	return nil
}

// Holdings is what the disk has of each series of which it has anything.
func (d *Disk) Holdings() map[frame.Series]frame.Holding {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.index.holdings)
}

func (d *Disk) holding(s frame.Series) frame.Holding {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.holdings[s]
}

// Mark durably sets each copy's mark, and skips those that are absent.
// Released frees the bytes and keeps the Copy; only a new Commit undoes it.
// A Closed that is later than the disk's replaces it.
func (d *Disk) Mark(copies ...frame.Copy) error { return d.commitEach(opMark, copies) }

// Delete removes each copy whose mark is still the given one.
func (d *Disk) Delete(copies ...frame.Copy) error { return d.commitEach(opDelete, copies) }

func (d *Disk) commitEach(op operation, copies []frame.Copy) error {
	changes := make([]change, len(copies))
	for i, c := range copies {
		changes[i] = change{Op: op, Series: c.Key.Series(), Entry: entry{N: c.Key.N, Sum: c.Sum, Closed: c.Closed, Mark: c.Mark}}
		if err := changes[i].check(); err != nil {
			return fmt.Errorf("%s: %w", c.Key, err)
		}
	}
	return d.commitAll(changes)
}

// FinishDeletion follows the deletion of a run's copies. It frees the run's pages, and those set aside as damaged that the deletion removes.
func (d *Disk) FinishDeletion(run uint64, removes func(frame.Copy) bool) error {
	if err := d.removeDamaged(run, removes); err != nil {
		d.logger.Warn("room not given back", "error", err)
	}
	// Pages go at a checkpoint, and an idle disk would never make one.
	d.commits.turn.Lock()
	if d.log != nil {
		d.log.due = 0
	}
	d.commits.turn.Unlock()
	return d.commit(change{Op: opNotes})
}

// Lag is how slow the disk is now: the age of the oldest write or sync in
// progress, or the longest that lately ended.
func (d *Disk) Lag() time.Duration { return d.lag.read(time.Now()) }

// Close ends the use of the disk. It has nothing to save: the next Open does
// the same work as after a crash, so that path is always the tested one.
func (d *Disk) Close() error {
	d.mu.Lock()
	again := d.closed
	d.closed = true
	d.mu.Unlock()
	if again {
		return nil
	}
	close(d.stop)
	<-d.stopped
	d.packed.seal(anySegment)
	d.aligned.seal(anySegment)
	d.commits.turn.Lock()
	defer d.commits.turn.Unlock()
	d.reclaim()
	d.mu.Lock()
	d.recents.expire(recentTicks)
	d.mu.Unlock()
	return errors.Join(d.closeLog(), d.release())
}
