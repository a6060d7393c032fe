package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/preempt"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
	"github.com/halcyon-daq/butterfly/program"
)

// A Slot is where a copy of the program runs.
type Slot struct {
	Worker string
	// BlackHole names a file that exists while the worker is to fail every frame.
	BlackHole string
}

// LogVariable gives a Program's log where its command cannot have an absolute path.
// What a program writes by a relative one goes with its working directory.
const LogVariable = "BUTTERFLY_DRILL_LOG"

// A Program is the processing program of a drill.
type Program struct {
	Plan *workload.Plan
	// Log is the file that attempts are counted in, so that the count is not Butterfly's own.
	Log string
}

// Serve is the program's main function.
func (p Program) Serve(slot Slot) {
	crash := func() { os.Exit(70) }
	if os.Getenv("BUTTERFLY_SHARED") == "1" {
		crash = runtime.Goexit // as in a program that forks for each frame: only that frame's socket closes
	}
	preempt.Uncatch() // the command line has caught SIGTERM, for its other commands
	program.Serve(p.in(slot, crash))
}

// in makes the attempts of one slot. A poison frame calls crash, which does not return.
func (p Program) in(slot Slot, crash func()) func(program.Frame) ([]byte, error) {
	return func(in program.Frame) ([]byte, error) {
		key := frame.Key{Run: in.Run, Pass: in.Pass, Stream: in.Stream, N: in.N}
		f, planned := p.Plan.Find(key)
		if !planned {
			return nil, fmt.Errorf("%s is not a frame of scenario %s", key, p.Plan.Scenario.Name)
		}
		attempt := history.Attempt{Key: history.Key(key), At: history.Now(), Worker: slot.Worker, Name: in.Attempt}
		if err := history.Append(p.Log, history.Event{Attempt: &attempt}); err != nil {
			return nil, err
		}
		if _, err := os.Stat(slot.BlackHole); err == nil {
			return nil, errors.New("this worker is a black hole")
		}
		if p.Plan.Poisoned(f) {
			crash()
		}
		origin := workload.Origin{Input: workload.Sum(in.Data), Attempt: workload.Sum([]byte(in.Attempt)), Nonce: rand.Uint64()}
		in.Data = nil // thousands of slots must not each keep a frame while they sleep
		time.Sleep(p.Plan.Work(f))
		return p.Plan.Output(f, in.Pass, origin), nil
	}
}
