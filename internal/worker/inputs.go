package worker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
	"github.com/halcyon-daq/butterfly/program"
)

// The files in a task's directory, beside its inputs. No stream's name begins like them.
const (
	inputsFile     = "_inputs.jsonl"
	inputListFile  = "_inputs.txt"
	outputFile     = "_output"
	unfinishedFile = "_unfinished"
)

// A task is what a program is run on.
type task struct {
	program.Frame
	installation *installation // see installationFor
	// attributes are those of its one frame, as they were sent.
	attributes frame.Attributes
	// given is when the worker was given it. It must see all that was in its program's dir by then.
	given time.Time
	// memory has its frame, or is nil. If that is in a file, the task has no Data.
	memory      *handover.Buffer
	frameOnDisk bool
	sparesDisk  bool // so its frame is in memory, whatever its size
	// space is its workspace, if a process is started for it alone.
	space *workspace
	// dir is its own directory in scratch, for its inputs and its output. One that needs none may have none.
	dir string
	// process is the last that it was given to.
	process *process
	// unfinished is a path in scratch that is its own. See program.UnfinishedVariable.
	unfinished string
	// files are those of its pass that it is using.
	files []givenFile
	// share is what it has of the worker's stock, and used what its processes were measured to use.
	share share
	used  work.Usage
	// lackedRoom says that scratch filled up during its attempt.
	lackedRoom bool
	room       taskRoom
	// log is what the program wrote to standard error, and made is the files that it left, once it has run.
	log   []byte
	made  []attachment.File
	timer *taskTimer // nil unless its program has a timeout: see runInTime
}

// gather fetches all that a task reads, before the program sees any of it. So the program never gets bytes that are not
// verified, and a store that dies half way neither looks like the program's failure nor costs a resident program its life.
// Whatever happens, the caller calls clear afterwards.
func (w *worker) gather(ctx context.Context, l *lease, job protocol.Job, t *task) (err error) {
	if err := w.fetchFiles(ctx, l, job.Files, t); err != nil {
		return err
	}
	inputs := w.inputsOnDisk(job, t)
	if err := w.programs.makeDirs(job.Program, t, len(inputs) > 0); err != nil {
		return err
	}
	if len(inputs) == 0 {
		return w.fetchFrame(ctx, l, onlyInput(job), t)
	}
	attributes, err := w.fetchInputs(ctx, l, inputs, t)
	if len(job.Inputs) == 0 {
		t.setAttributes(attributes[0])
	}
	return err
}

func (t *task) setAttributes(a frame.Attributes) { t.attributes, t.Attributes = a, a.Map() }

// fetchFrame gives a task the frame for its standard input.
func (w *worker) fetchFrame(ctx context.Context, l *lease, in protocol.Input, t *task) (err error) {
	var got frame.Copy
	t.Data, got.Attributes = l.arrival.take(ctx)
	if t.Size = int64(len(t.Data)); t.Data == nil {
		in.Holders = l.arrival.nextHolders(in.Holders)
		hold := func(body io.Reader, size int64) (*handover.Buffer, error) {
			return w.programs.holdFrame(t, body, size)
		}
		if t.memory, got, err = w.fetchToBuffer(ctx, l, in, hold); err != nil {
			return err
		}
		t.Data, t.Size = t.memory.Bytes, got.Size
	}
	t.setAttributes(got.Attributes)
	if t.installation != nil {
		t.installation.hadSmallFrame.Store(t.Size <= protocol.MaxSmallInput)
	}
	return nil
}

// onlyInput is that of a task of one frame.
func onlyInput(job protocol.Job) protocol.Input {
	key := job.Frame()
	return protocol.Input{Stream: key.Stream, N: key.N, Key: key, Holders: job.Holders}
}

// inputsOnDisk is those that the program gets by their paths. With none, it gets its frame's bytes.
func (w *worker) inputsOnDisk(job protocol.Job, t *task) []protocol.Input {
	var spec cluster.Program
	if in := w.programs.installationFor(t, job.Program); in != nil {
		spec = in.spec
	}
	if len(job.Inputs) == 0 && (spec.Mentions(cluster.InputVariable) || spec.Mentions(cluster.InputListVariable)) {
		return []protocol.Input{onlyInput(job)}
	}
	return job.Inputs
}

// makeDirs gives a task its place in scratch.
func (p *programs) makeDirs(name string, t *task, hasInputs bool) (err error) {
	switch in := p.installationFor(t, name); {
	case p.scratch == nil || in == nil:
	case !in.spec.Resident && !in.spec.Shared:
		if t.space, err = p.scratch.newWorkspace(); err == nil {
			t.dir, t.unfinished = t.space.io(), filepath.Join(t.space.io(), unfinishedFile)
			t.OutputDir = t.space.out()
		}
	case hasInputs:
		t.dir, err = newDirIn(p.scratch.inputsDir(name))
	}
	return err
}

// removeDirs undoes makeDirs.
func (p *programs) removeDirs(t *task) {
	if t.dir == "" {
		return
	}
	p.scratch.noteFull()
	var err error
	if t.space != nil {
		err = workdir.RemoveAll(t.space.dir)
	} else {
		err = workdir.RemoveAll(t.dir)
	}
	if err != nil {
		p.log.Warn("cannot remove a task's scratch files", "error", err)
	}
}

// clear removes what gather made.
func (w *worker) clear(t *task) {
	if t.lackedRoom && t.frameOnDisk {
		w.programs.scratch.foundFull.Add(1) // see hasRoomForFrame
	}
	t.memory.Release()
	w.files.release(t.files, t.lackedRoom)
	w.programs.removeDirs(t)
}

// fetchInputs puts each input in a file, and lists them. A simulated worker has no files, and keeps them in memory.
// It returns the attributes of each.
func (w *worker) fetchInputs(
	ctx context.Context, l *lease, inputs []protocol.Input, t *task,
) ([]frame.Attributes, error) {
	attributes := make([]frame.Attributes, len(inputs))
	t.Inputs = make([]program.Input, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTransfers)
	for i, in := range inputs {
		t.Inputs[i] = program.Input{Stream: in.Stream, Frame: in.N, Missing: in.Missing}
		if in.Missing != "" || ctx.Err() != nil {
			continue
		}
		group.Go(func() (err error) {
			given := &t.Inputs[i]
			if t.dir == "" {
				given.Data, attributes[i], err = w.fetchToHeap(ctx, l, in)
			} else {
				given.Path = t.inputPath(*given)
				given.Files, attributes[i], err = w.fetchToFile(ctx, l, in, given.Path, given.Path+".files")
			}
			given.Attributes = attributes[i].Map()
			return err
		})
	}
	stopped := ctx.Err() // before Wait, which ends ctx
	if err := group.Wait(); err != nil {
		return attributes, err
	}
	if stopped != nil || t.dir == "" {
		return attributes, stopped
	}
	return attributes, t.listInputs()
}

func (t *task) inputPath(in program.Input) string {
	return filepath.Join(t.dir, fmt.Sprintf("%s.%d", filepath.Base(in.Stream), in.Frame))
}

// listInputs writes the two files that name a task's inputs.
func (t *task) listInputs() error {
	var lines, paths bytes.Buffer
	for _, in := range t.Inputs {
		_ = json.NewEncoder(&lines).Encode(in) // it is strings and a number
		if in.Path != "" {
			fmt.Fprintln(&paths, in.Path)
		}
	}
	return errors.Join(os.WriteFile(filepath.Join(t.dir, inputsFile), lines.Bytes(), 0o400), os.WriteFile(filepath.Join(t.dir, inputListFile), paths.Bytes(), 0o400))
}

func (w *worker) fetchToHeap(ctx context.Context, l *lease, in protocol.Input) ([]byte, frame.Attributes, error) {
	var heap *handover.Pool
	held, got, err := w.fetchToBuffer(ctx, l, in, heap.Read)
	if err != nil {
		return nil, "", err
	}
	return held.Bytes, got.Attributes, nil
}

// fetchToBuffer has `hold` read an input, and gives what it returned for the bytes whose checksum has held.
func (w *worker) fetchToBuffer(
	ctx context.Context, l *lease, in protocol.Input, hold func(io.Reader, int64) (*handover.Buffer, error),
) (held *handover.Buffer, got frame.Copy, err error) {
	err = w.fetch(ctx, l, in, func(described frame.Copy, body io.Reader) (_ frame.Sum, err error) {
		held.Release()
		hasher := in.Key.Hasher()
		held, err = hold(io.TeeReader(body, hasher), described.Size)
		got = described
		return hasher.Sum(), err
	})
	if err != nil {
		held.Release()
		return nil, got, err
	}
	return held, got, nil
}

// fetchToFile puts an input at a path. If it is an output that has files, those go to filesDir, unless that is empty.
func (w *worker) fetchToFile(
	ctx context.Context, l *lease, in protocol.Input, path, filesDir string,
) (files map[string]string, attributes frame.Attributes, err error) {
	err = w.fetch(ctx, l, in, func(described frame.Copy, body io.Reader) (frame.Sum, error) {
		attributes = described.Attributes
		_ = os.Remove(path) // an earlier store may have broken off
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o400)
		if err != nil {
			return frame.Sum{}, err
		}
		hasher := in.Key.Hasher()
		err = handover.Copy(file, io.TeeReader(body, hasher), described.Size)
		if from := in.Key.Series(); err == nil && !from.Raw() && !from.File() {
			files, err = unpack(file, described.Size, filesDir)
		}
		return hasher.Sum(), errors.Join(err, file.Close())
	})
	return files, attributes, err
}

// A sink takes an input's bytes, in place of any that it was given before, and returns their checksum.
type sink func(described frame.Copy, body io.Reader) (frame.Sum, error)

// fetch gives an input to a sink, from one store after another until the bytes are the right ones.
func (w *worker) fetch(ctx context.Context, l *lease, in protocol.Input, keep sink) error {
	return w.withPermit(ctx, l, func(use *permitUse) error {
		defer w.transfers.take(ctx)()
		err := fmt.Errorf("no store of this site has %s", in.Key)
		for _, from := range w.reads.Order(w.stores(in.Holders)) {
			failure := w.fetchFrom(ctx, from, use, in, keep)
			if failure == nil {
				return nil
			}
			err = fmt.Errorf("%s from %s: %w", in.Key, from.Name, failure)
			if isFull(err) {
				break // no other store can help
			}
		}
		return err
	})
}

func (w *worker) fetchFrom(ctx context.Context, from *cluster.Node, use *permitUse, in protocol.Input, keep sink) error {
	began := time.Now()
	described, body, err := protocol.GetInput(ctx, w.node.Client, from, use.token, in.Key, in.Sum)
	if err != nil {
		return use.note(err)
	}
	defer body.Close()
	if described.Size < 0 { // max_frame bounds what enters, and may have been higher when this did
		return fmt.Errorf("%d bytes is not the size of a frame", described.Size)
	}
	sum, err := keep(described, body)
	if w.reads.Note(from, began, described.Size, err == nil); err != nil {
		return err
	}
	if sum != described.Checksum() {
		return fmt.Errorf("the checksum is %s, not %s", sum, described.Checksum())
	}
	w.metrics.bytes.WithLabelValues("fetched").Add(float64(described.Size))
	return nil
}
