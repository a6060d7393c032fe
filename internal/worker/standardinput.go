package worker

import (
	"bytes"
	"io"
	"os"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
)

// hugeFrame is the size from which a frame waits for its program on the scratch disk, whose cached pages the kernel can
// take back. That costs more CPU than memory that is used again. See journal/handing-over-a-frame.md.
const hugeFrame = 256 << 20

// holdFrame reads a task's frame into the place from which its program will take it.
func (p *programs) holdFrame(t *task, body io.Reader, size int64) (*handover.Buffer, error) {
	in := t.installation
	if in == nil || in.simulated { // a function that stands in for the program may keep its frame
		var heap *handover.Pool
		return heap.Read(body, size)
	}
	t.frameOnDisk = size >= hugeFrame && !t.sparesDisk && p.scratch.hasRoomForFrame(size)
	switch startedForIt := t.space != nil; {
	case t.frameOnDisk && startedForIt:
		return handover.ReadToFile(t.dir, body, size) // there the sandbox lets it open /dev/stdin
	case t.frameOnDisk:
		return handover.ReadToFile(p.scratch.dir, body, size)
	case startedForIt && in.spec.Stdin != cluster.StdinPipe:
		return handover.ReadToFile("", body, size)
	}
	return in.frames.Read(body, size)
}

// hasRoomForFrame leaves most of the disk to the programs, and all of it once one has found it full.
// With whyFailed, a frame thus never keeps its own task from finishing.
func (s *scratch) hasRoomForFrame(size int64) bool {
	disk, err := s.measure()
	return err == nil && s.foundFull.Load() == 0 && disk.blocksFor(size) <= disk.free/2
}

// standardInput gives a frame to a process for one task: as a file, or in a pipe if the program asks for that.
// The input is open until end is called.
func standardInput(spec cluster.Program, t *task) (input *os.File, end func(), err error) {
	if spec.Stdin == cluster.StdinPipe {
		return pipedInput(t)
	}
	if file := t.memory.File(); file != nil {
		return file, func() {}, nil
	}
	copied, err := handover.ReadToFile("", bytes.NewReader(t.Data), int64(len(t.Data)))
	return copied.File(), copied.Release, err
}

func pipedInput(t *task) (input *os.File, end func(), err error) {
	input, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	// Pool memory is not lent, since it could never be used again: a stage of a pipeline may pass its pages on.
	var lent *handover.Buffer
	if t.memory.File() != nil {
		lent = t.memory
	}
	delivery := handover.Send(writer, nil, t.Data, lent)
	go func() {
		defer writer.Close()
		_ = delivery.Wait() // the pipe has a reader until end, so it can only be full
	}()
	return input, func() {
		closeAll(writer, input)
		_ = delivery.Wait() // the program need not have read it all
	}, nil
}
