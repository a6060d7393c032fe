package worker

import (
	"os"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
)

// standardInput gives a frame to a process for one task: as a file, or in a pipe if the program asks for that.
// The frame is in use until end returns, which closes the input.
func standardInput(spec cluster.Program, frame []byte) (input *os.File, end func(), err error) {
	if spec.Stdin != cluster.StdinPipe {
		input, err = handover.File(frame)
		return input, func() { input.Close() }, err
	}
	input, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	var feeding sync.WaitGroup
	feeding.Go(func() {
		defer writer.Close()
		_, _ = writer.Write(frame) // the pipe has a reader until end, so it can only be full
	})
	return input, func() {
		closeAll(writer, input)
		feeding.Wait()
	}, nil
}
