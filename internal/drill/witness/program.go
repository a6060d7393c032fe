package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/drill/history"
	"github.com/halcyon-daq/butterfly/internal/drill/workload"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/program"
)

// A Program is the processing program of a drill.
type Program struct {
	Plan *workload.Plan
	// Log is the file that attempts are counted in, so that the count is not Butterfly's own.
	Log string
	// InBlackHole reports whether this worker is to fail every frame just now.
	InBlackHole func() bool
}

// Process is one attempt. A poison frame ends the process.
func (p Program) Process(in program.Frame) ([]byte, error) {
	key := frame.Key{Run: in.Run, Pass: in.Pass, Stream: in.Stream, N: in.N}
	f, planned := p.Plan.Find(key)
	if !planned {
		return nil, fmt.Errorf("%s is not a frame of scenario %s", key, p.Plan.Scenario.Name)
	}
	attempt := history.Attempt{Key: history.Key(key), At: history.Now(), Worker: os.Getenv("BUTTERFLY_WORKER")}
	if err := history.Append(p.Log, history.Event{Attempt: &attempt}); err != nil {
		return nil, err
	}
	if p.InBlackHole() {
		return nil, errors.New("this worker is a black hole")
	}
	if p.Plan.Poisoned(f) {
		fmt.Fprintln(os.Stderr, key, "is poison")
		os.Exit(70)
	}
	origin := workload.Origin{Input: workload.Sum(in.Data), Attempt: workload.Sum([]byte(in.Attempt)), Nonce: rand.Uint64()}
	time.Sleep(p.Plan.Work(f))
	return p.Plan.Output(f, in.Pass, origin), nil
}
