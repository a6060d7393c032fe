// Package workload derives from a scenario's seed every frame that the detector
// emits and what processing it gives. The detector, the program and the judge
// each work it out for themselves, so they need not be on one machine.
package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A Plan is all that a scenario's detector does.
type Plan struct {
	Scenario *scenario.Scenario
	Streams  []string
	Runs     []Run
	// Ticks is how many times the streams close a frame, over all runs.
	Ticks int
	// Reprocessings are the passes beyond each run's prompt one.
	Reprocessings []Reprocessing

	meanSize []float64 // by stream
	bursts   []scenario.Fault
	skipped  []frame.Set // ticks, by stream
	poisoned []frame.Set
}

// A Run is the ticks First to First+Frames-1.
type Run struct {
	Number        uint64
	First, Frames int
}

// A Reprocessing is a pass over the run that is being taken when it begins.
type Reprocessing struct {
	At   time.Duration
	Run  uint64
	Pass string
}

// A Frame is a place in the plan.
type Frame struct{ Stream, Tick int }

// New plans a scenario, numbering its runs from firstRun.
func New(s *scenario.Scenario, firstRun uint64) *Plan {
	p := &Plan{
		Scenario: s,
		Streams:  s.Load.StreamNames(),
		Ticks:    int(s.Duration / s.Load.Period),
		skipped:  make([]frame.Set, s.Load.Streams),
		poisoned: make([]frame.Set, s.Load.Streams),
	}
	for i := range s.Load.Runs {
		first := i * p.Ticks / s.Load.Runs
		p.Runs = append(p.Runs, Run{firstRun + uint64(i), first, (i+1)*p.Ticks/s.Load.Runs - first})
	}
	for _, rate := range s.Load.StreamRates() {
		p.meanSize = append(p.meanSize, rate*s.Load.Period.Seconds())
	}
	for _, f := range s.Faults {
		switch f.Do {
		case scenario.Burst:
			p.bursts = append(p.bursts, f)
		case scenario.Skip:
			p.planSkip(f)
		case scenario.Reprocess:
			run := p.RunAt(min(p.tickFrom(f.At), p.Ticks-1))
			p.Reprocessings = append(p.Reprocessings, Reprocessing{f.At, run.Number, fmt.Sprint("again-", len(p.Reprocessings)+1)})
		}
	}
	for _, f := range s.Faults { // after every skip is known: a poison frame must be emitted
		if f.Do == scenario.Poison {
			p.planPoison(f)
		}
	}
	return p
}

// tickFrom is the first tick that closes at or after t, or Ticks.
func (p *Plan) tickFrom(t time.Duration) int {
	return min(int(max(t-1, 0)/p.Scenario.Load.Period), p.Ticks)
}

func (p *Plan) planSkip(f scenario.Fault) {
	end := p.Ticks
	if f.For > 0 {
		end = p.tickFrom(f.At + f.For)
	}
	for _, name := range scenario.Draw(f, p.Streams) {
		i := slices.Index(p.Streams, name)
		p.skipped[i] = p.skipped[i].Union(frame.Span(uint32(p.tickFrom(f.At)), uint32(end)))
	}
}

// planPoison takes the next frames to close, from streams in a random order.
func (p *Plan) planPoison(f scenario.Fault) {
	left, random := f.Count, f.Rand()
	if left == 0 {
		left = f.Drawn(len(p.Streams))
	}
	for tick := min(p.tickFrom(f.At), p.Ticks-1); left > 0 && tick < p.Ticks; tick++ {
		for _, stream := range random.Perm(len(p.Streams)) {
			if next := (Frame{stream, tick}); left > 0 && !p.Skipped(next) && !p.Poisoned(next) {
				p.poisoned[stream] = p.poisoned[stream].With(uint32(tick))
				left--
			}
		}
	}
}

// Closes is when a tick's frames close, from the detector's start.
func (p *Plan) Closes(tick int) time.Duration { return time.Duration(tick+1) * p.Scenario.Load.Period }

// RunAt is the run that a tick belongs to.
func (p *Plan) RunAt(tick int) Run {
	i, _ := slices.BinarySearchFunc(p.Runs, tick, func(r Run, tick int) int { return r.First + r.Frames - 1 - tick })
	return p.Runs[i]
}

// Run finds a run by its number.
func (p *Plan) Run(number uint64) (Run, bool) {
	if i := number - p.Runs[0].Number; i < uint64(len(p.Runs)) {
		return p.Runs[i], true
	}
	return Run{}, false
}

// Passes lists a run's passes, the prompt one first.
func (p *Plan) Passes(run uint64) []string {
	passes := []string{frame.Prompt}
	for _, r := range p.Reprocessings {
		if r.Run == run {
			passes = append(passes, r.Pass)
		}
	}
	return passes
}

// Key is a frame's name in Butterfly.
func (p *Plan) Key(f Frame) frame.Key {
	run := p.RunAt(f.Tick)
	return frame.Key{Run: run.Number, Stream: p.Streams[f.Stream], N: uint32(f.Tick - run.First)}
}

// Stream finds a stream by its name.
func (p *Plan) Stream(name string) (int, bool) {
	i, err := strconv.Atoi(strings.TrimPrefix(name, "s"))
	return i, err == nil && 0 <= i && i < len(p.Streams) && p.Streams[i] == name
}

// Find is the reverse of Key. It ignores the key's pass.
func (p *Plan) Find(key frame.Key) (Frame, bool) {
	run, hasRun := p.Run(key.Run)
	stream, hasStream := p.Stream(key.Stream)
	return Frame{stream, run.First + int(key.N)}, hasRun && hasStream && int(key.N) < run.Frames
}

// Skipped reports whether the detector leaves the frame out.
func (p *Plan) Skipped(f Frame) bool { return p.skipped[f.Stream].Has(uint32(f.Tick)) }

// Poisoned reports whether the frame crashes the program.
func (p *Plan) Poisoned(f Frame) bool { return p.poisoned[f.Stream].Has(uint32(f.Tick)) }

// Size is the frame's length in bytes.
func (p *Plan) Size(f Frame) int {
	size := p.meanSize[f.Stream] * p.logNormal(f, 's', p.Scenario.Load.SizeSigma)
	for _, b := range p.bursts {
		if t := p.Closes(f.Tick); b.At <= t && (b.For == 0 || t < b.At+b.For) {
			size *= b.Factor
		}
	}
	return int(min(max(size, minSize), maxSize))
}

// Work is how long the program sleeps on the frame.
func (p *Plan) Work(f Frame) time.Duration {
	work := p.Scenario.Load.Work
	return time.Duration(float64(work.Mean) * p.logNormal(f, 'w', work.Sigma))
}

// logNormal has a mean of 1, and depends on nothing but its arguments and the seed.
func (p *Plan) logNormal(f Frame, purpose byte, sigma float64) float64 {
	seed := digest(uint64(p.Scenario.Seed), uint64(purpose), uint64(f.Stream), uint64(f.Tick))
	return math.Exp(sigma*rand.New(rand.NewPCG(seed.Hi, seed.Lo)).NormFloat64() - sigma*sigma/2)
}
