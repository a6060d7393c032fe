package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Other tasks, workers and users share the scratch disk, so that it filled says nothing of a task.
// Only one that needs more than the whole disk has failed. Any other is handed back.
var (
	errTooLarge = errors.New("the task's inputs do not fit in the worker's scratch directory, which is its dir or else $TMPDIR")
	errNoRoom   = &handBack{work.NoRoom, "the worker's scratch disk is full"}
)

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// fitsAlone reports whether a task that ran out of room would have had enough on an empty disk. In doubt it would.
func (w *worker) fitsAlone(ctx context.Context, l *lease, job protocol.Job, t *task) bool {
	disk, err := w.programs.scratch.measure()
	if err != nil || disk.blocks == 0 {
		return true
	}
	needed, inputs := int64(0), w.inputsOnDisk(job, t)
	if t.process != nil {
		needed = t.room.needed
	}
	if t.process != nil && t.space != nil {
		inputs = nil // they were in its workspace
	} else if len(inputs) > 0 {
		needed += 2 // for their lists
	}
	counted := map[frame.Key]bool{}
	for _, in := range slices.AppendSeq(slices.Clone(inputs), maps.Values(job.Files)) {
		if in.Missing == "" && !counted[in.Key] && needed < disk.blocks {
			needed, counted[in.Key] = needed+disk.blocksFor(w.sizeOf(ctx, l, in)), true
		}
	}
	return needed < disk.blocks
}

// sizeOf asks a store for an input, and hangs up once it has the size. It is zero if none answers.
func (w *worker) sizeOf(ctx context.Context, l *lease, in protocol.Input) (size int64) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	_ = w.fetch(ctx, l, in, func(described frame.Copy, _ io.Reader) (frame.Sum, error) {
		size = described.Size
		hangUp()
		return frame.Sum{}, ctx.Err()
	})
	return size
}

// whyUnfetched says whose fault it is that a task's inputs could not be fetched.
func (w *worker) whyUnfetched(ctx context.Context, l *lease, job protocol.Job, t *task, err error) error {
	switch {
	case !isFull(err):
		return err
	case w.fitsAlone(ctx, l, job, t):
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	return fmt.Errorf("%w: %w", errTooLarge, err)
}

// whyFailed says whether a lack of room may be why a program has failed. One that checks or reserves its room leaves no
// trace of that. So if the worker had put the frame on the same disk, the task is run again with it in memory.
func (w *worker) whyFailed(ctx context.Context, l *lease, job protocol.Job, t *task, err error) error {
	mayLackRoom := !errors.Is(err, errEnvironment) && !errors.Is(err, errLargeOutput)
	if t.lackedRoom = isFull(err) || mayLackRoom && w.crowdedOut(ctx, l, job, t); t.lackedRoom {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	if mayLackRoom && t.frameOnDisk && ctx.Err() == nil {
		l.failedWithFrameOnDisk = true
		return disturbed("it failed while its frame took room on the scratch disk: " + err.Error())
	}
	return err
}

// noteFull measures the disk, and remembers if it is full. It is called before anything may free room there.
func (s *scratch) noteFull() (disk capacity, full bool) {
	disk, err := s.measure()
	if full = err == nil && disk.full(); full {
		s.foundFull.Add(1)
	}
	return disk, full
}

// A taskRoom is what is known of a task's use of the scratch disk.
type taskRoom struct {
	// These are as they were before its program had it.
	foundFull uint64
	before    capacity
	// needed is how many blocks it had, or may have had, when the disk was full.
	needed        int64
	mayHaveFilled bool
}

// noteRoom is called when a process has failed a task. A program that finds no room often removes its files before
// it exits. So the disk also counts as full if all that the program has written would have filled it.
func (p *process) noteRoom(t *task) {
	disk, full := p.scratch.noteFull()
	t.room.needed = max(p.space.blocksUsed(disk), p.blocksAtClose)
	if full || disk.blocks == 0 {
		return
	}
	written := disk.blocksFor(p.family.Written() - p.writtenBefore)
	if disk.free = min(t.room.before.free, disk.free+t.room.needed) - written; written > 0 && disk.full() {
		t.room.needed, t.room.mayHaveFilled = t.room.needed+written, true
	}
}

// crowdedOut reports whether a program that has failed may only have found no room for its output or a scratch file.
func (w *worker) crowdedOut(ctx context.Context, l *lease, job protocol.Job, t *task) bool {
	if t.process == nil {
		return false
	}
	return (t.room.mayHaveFilled || t.process.scratch.foundFull.Load() != t.room.foundFull) &&
		w.fitsAlone(ctx, l, job, t)
}
