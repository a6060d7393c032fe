package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/program"
)

// This file judges passes with groups, a span or an input. It works out their tasks for itself, one input
// at a time, and uses nothing of package task. Keys here are public ones, with the first frame of a span.

// The prompt pass of slicedRun has a task for each slice of all streams. Its frames close with the detector's.
const slicedRun = 2

// Chained is Random with a chain of passes over every run, and a second run whose prompt pass takes slices.
func Chained(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 7))
	s.Buffers, s.Streams, s.Frames = 2, 3+rng.IntN(2), 20+rng.Uint32N(20)
	s.Slots = 2 + int(float64(s.Streams)*s.Work.Seconds())
	s.Faults = nil
	for range 1 + rng.IntN(5) {
		s.Faults = append(s.Faults, s.randomFault(rng))
	}
	if rng.IntN(2) == 0 { // for longer than a prompt task waits
		away := Fault{At: seconds(rng, 3, 15), For: seconds(rng, 30, 50), Kind: pick(rng, []Kind{Kill, Isolate}), Location: cluster.Readout, Role: cluster.Buffer, Index: []int{1}}
		s.Faults = append(s.Faults, away)
	}
	if !slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == Wipe || f.Kind == Rollback }) && rng.IntN(4) == 0 { // see LostLedger
		s.Faults = append(s.Faults, Fault{At: seconds(rng, 10, closeOf(s.Frames).Seconds()), For: seconds(rng, 1, 8), Kind: LoseLedger})
	}
	return s.WithChain(1+rng.Uint32N(3), pick(rng, []string{"never", "on-some"}))
}

// WithChain adds those passes and that run. The chain's first pass fails as the parameter says; see fails.
func (s Setup) WithChain(span uint32, fails string) Setup {
	all := map[string][]string{"all": {"*"}}
	s.Passes = map[string]cluster.Pass{
		"spans":  {Input: frame.Prompt, Span: new(2 * span), Parameters: map[string]string{"fails": fails}},
		"whole":  {Input: "spans", Span: new(uint32(0)), Groups: all},
		"halves": {Span: new(span + 1), Groups: map[string][]string{"low": {"s000", "s001"}, "high": {"s002"}}},
	}
	s.Commands = []Command{
		{At: firstClose, Verb: Send, Run: slicedRun, Frames: int(s.Frames)},
		{At: closeOf(s.Frames) + period, Verb: EndRun, Run: slicedRun, Force: true},
	}
	for i := range 4 { // the first may come before its keeper is ready
		s.Commands = append(s.Commands, Command{At: time.Duration(i+1) * period, Site: i % 2, Verb: OpenRun, Run: slicedRun, Groups: all, Span: &span})
	}
	return s
}

// A givenInput is an input as the program saw it.
type givenInput struct {
	stream  string
	n       uint32
	missing string
	sum     frame.Sum // of an output
}

// checkInputs looks at what a program is given, as it starts.
func (w *world) checkInputs(f program.Frame) (given []givenInput) {
	from := w.Passes[f.Pass].Input
	for _, in := range f.Inputs {
		key := frame.Key{Run: f.Run, Pass: from, Stream: in.Stream, N: in.Frame}
		given = append(given, givenInput{in.Stream, in.Frame, in.Missing, key.SumOf(in.Data)})
		switch {
		case in.Missing == "" && from == "" && !w.isFrame(key, sumOfGiven(in.Data, in.Attributes)):
			w.broken(4, "the program is given other bytes than %s", key)
		case in.Missing == client.Unknown && w.now() < closeOf(in.Frame)+w.Deadline/3:
			w.broken(4, "a task of pass %s has not waited for %s", f.Pass, key)
		case in.Missing == client.Lost && w.figures.Damages == 0 && w.acknowledged(key.InPass("")):
			w.broken(4, "the program is told that %s is lost", key)
		}
	}
	return given
}

func (w *world) acknowledged(raw frame.Key) bool {
	if raw.Run == run {
		return w.byName[raw.Stream].promised.Has(raw.N)
	}
	return slices.ContainsFunc(w.runHistory(raw.Run).frames, func(f *sentFrame) bool { return f.key == raw && f.owed() })
}

// A layout is a pass's groups, each with the streams that it reads, and how many frames a task covers.
type layout struct {
	groups map[string][]string
	span   uint32
}

func (w *world) layoutOf(r *runHistory, name string, passes []client.Pass) layout {
	l := layout{map[string][]string{}, 1}
	if name == "" {
		for _, s := range w.streams {
			l.groups[s.name] = nil
		}
		return l
	}
	pass := passes[slices.IndexFunc(passes, func(p client.Pass) bool { return p.Name == name })]
	input := w.layoutOf(r, pass.Input, passes)
	if pass.Span != nil {
		l.span = cmp.Or(*pass.Span, r.sent)
	}
	for _, stream := range slices.Sorted(maps.Keys(input.groups)) {
		if pass.Groups == nil {
			l.groups[stream] = []string{stream}
		}
		for group, patterns := range pass.Groups {
			if slices.ContainsFunc(patterns, func(pattern string) bool { return value(path.Match(pattern, stream)) }) {
				l.groups[group] = append(l.groups[group], stream)
			}
		}
	}
	return l
}

// tasksFinished: every task has one result and no other result is listed. Each output is at both sites.
func (w *world) tasksFinished(k *process, r *runHistory, pass client.Pass, passes []client.Pass, listed map[frame.Key]client.Result) *Violation {
	l, step, tasks := w.layoutOf(r, pass.Name, passes), w.layoutOf(r, pass.Input, passes).span, 0
	for _, group := range slices.Sorted(maps.Keys(l.groups)) {
		for first := uint32(0); first < r.sent; first += l.span {
			key := frame.Key{Run: r.number, Pass: pass.Name, Stream: group, N: first}
			result, done := listed[key]
			if !done || result.Status == client.OK && !w.storedAtBoth(key.Series().InPass(cmp.Or(result.ReplacedIn, pass.Name))).Has(first/l.span) {
				return w.inCalm(4, "%s calls the pass complete, and %s has no result, or no output at both sites: %+v", k.Name, key, result)
			}
			var inputs []frame.Key
			for _, stream := range l.groups[group] {
				for n := first; n < min(first+l.span, r.sent); n += step {
					inputs = append(inputs, frame.Key{Run: r.number, Pass: pass.Input, Stream: stream, N: n})
				}
			}
			if why := w.misrepresents(r, key, result, inputs); why != "" {
				return w.inCalm(4, "%s lists a result for %s that %s: %+v, made of %v", k.Name, key, why, result, w.given[result.Attempt])
			}
			tasks++
			w.taskResults[key] = result
		}
	}
	if len(listed) != tasks || pass.Done != tasks || pass.Due != tasks {
		return w.inCalm(4, "%s lists %d results of %d tasks, and shows %+v", k.Name, len(listed), tasks, pass)
	}
	return nil
}

// misrepresents says how a result differs from what its attempt was given, or that from the task's inputs. It is empty if all agree.
func (w *world) misrepresents(r *runHistory, output frame.Key, result client.Result, inputs []frame.Key) string {
	// A task that began before its site had heard of the end may have been told of frames beyond it, as unknown.
	given := slices.DeleteFunc(slices.Clone(w.given[result.Attempt]), func(in givenInput) bool { return in.n >= r.sent && in.missing == client.Unknown })
	missing := len(w.given[result.Attempt]) - len(given)
	if len(given) != len(inputs) {
		return fmt.Sprintf("should have had %d inputs", len(inputs))
	}
	for i, key := range inputs {
		in, made := given[i], r.results[key]
		switch {
		case in.stream != key.Stream || in.n != key.N:
			return fmt.Sprint("was not given ", key)
		case (in.missing == client.Failed) != (made.Status == client.Failed) && in.missing != client.Lost:
			return fmt.Sprint("was misled about the failure of ", key)
		case in.missing != "":
			missing++
		case key.Pass != "" && r.committedAs(key, in.sum).Pass == "":
			return fmt.Sprint("was given an output that is not committed, as ", key)
		}
	}
	turnedUp := w.lacksASurvivor(r, output) || result.ReplacedIn != "" && w.lacksASurvivor(r, output.InPass(result.ReplacedIn))
	switch {
	case result.Missing != missing:
		return fmt.Sprintf("lacked %d inputs", missing)
	case result.Incomplete != turnedUp || result.Incomplete && result.Redo == "" && result.ReplacedIn == "":
		return "is wrongly called incomplete, or not called so"
	}
	return ""
}

// lacksASurvivor reports whether an output was made without an input that survives, or from another output or a failure that was.
func (w *world) lacksASurvivor(r *runHistory, output frame.Key) bool {
	return slices.ContainsFunc(w.given[r.results[output].Attempt], func(in givenInput) bool {
		key := frame.Key{Run: output.Run, Pass: w.Passes[original(output).Pass].Input, Stream: in.stream, N: in.n}
		if in.missing != "" {
			return w.survives(key, r.results[key]) || in.missing == client.Failed && w.lacksASurvivor(r, key)
		}
		return w.lacksASurvivor(r, r.committedAs(key, in.sum))
	})
}

// survives reports whether an input can be had in calm. An output can, unless it has gone with the one frame that it was made of.
func (w *world) survives(input frame.Key, made client.Result) bool {
	if input.Pass == "" {
		return w.storedAtBoth(input.Series()).Has(input.N)
	}
	ofOneFrame := len(w.given[made.Attempt]) == 0
	return made.Status == client.OK && (!ofOneFrame || w.storedAtBoth(input.Series()).Union(w.storedAtBoth(input.Series().InPass(""))).Has(input.N))
}

// committedAs finds the result of a task, or else that of a redo of it, whose output has this checksum. It is the zero key if none has.
func (r *runHistory) committedAs(key frame.Key, sum frame.Sum) frame.Key {
	if key.Pass == "" || r.results[key].Checksum == sum.String() {
		return key
	}
	for other, result := range r.results {
		if original(other) == key && result.Checksum == sum.String() {
			return other
		}
	}
	return frame.Key{}
}

// TaskFigures sum up the results of passes with groups, a span or an input.
type TaskFigures struct {
	Tasks, Lacking, Incomplete, Replaced int
	// SliceWait is the longest from the close of a slice's last frame to its prompt result.
	// ChainWait is from the last prompt result of the detector's run to the result of its pass "whole".
	SliceWait, ChainWait time.Duration
}

func (w *world) sumUpTasks() (f TaskFigures) {
	for key, result := range w.taskResults {
		f.Tasks, f.Lacking = f.Tasks+1, f.Lacking+min(result.Missing, 1)
		if result.Incomplete {
			f.Incomplete++
		}
		if result.ReplacedIn != "" {
			f.Replaced++
		}
		if given := w.given[result.Attempt]; key.Pass == frame.Prompt {
			f.SliceWait = max(f.SliceWait, result.Committed.Sub(w.began)-closeOf(given[len(given)-1].n))
		}
		if key.Run == run && key.Pass == "whole" {
			var last time.Time
			for input, prompt := range w.runHistory(run).results {
				if input.Pass == frame.Prompt && prompt.Committed.After(last) {
					last = prompt.Committed
				}
			}
			f.ChainWait = result.Committed.Sub(last)
		}
	}
	return f
}
