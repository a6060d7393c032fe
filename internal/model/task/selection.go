package task

import (
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// CheckUndivided refuses a choice of frames that cuts through a task, in a run with some frames, since the task would
// read the rest too. A redo's choice only names tasks, which must read what they read before.
func (p Plan) CheckUndivided(frames frame.Set) error {
	if rest := p.unchosen(frames); !rest.Empty() {
		return fmt.Errorf("its tasks would also read the frames %.80s, since a span is never divided: choose whole "+
			"spans, or choose the frames in a pass with no span, and take that as the input", rest)
	}
	return nil
}

// Unchosen is the Omits of a pass that is about to begin, in a run with some frames. A choice that names every frame
// that it reads is one of frames and not of outputs, so it also omits the rest of an input which the end cuts short.
func (p Plan) Unchosen(frames frame.Set) frame.Set {
	omits := p.Omits.Union(p.unchosen(Endless("")))
	read := p.covered(frames)
	if p.input == nil || p.Redoes != "" || !read.Minus(p.Frames).Empty() {
		return omits
	}
	return omits.Union(p.covered(p.input.Spans(p.input.TasksOf(read))).Minus(p.Frames))
}

// ShortInput finds the task of the input pass, if there is one, that the pass reads only up to some end.
func (p Plan) ShortInput() (task, end uint32, ok bool) {
	if p.input == nil {
		return 0, 0, false
	}
	for _, omitted := range p.Omits {
		if task, _ = p.input.Task(omitted.From); !p.Omits.Has(p.input.First(task)) {
			return task, omitted.From, true
		}
	}
	return 0, 0, false
}

// unchosen is the frames that whole tasks would read beside the chosen ones, in a run with some frames.
func (p Plan) unchosen(frames frame.Set) frame.Set {
	if p.Frames.Empty() || p.Redoes != "" {
		return nil
	}
	chosen := p.Frames
	if p.input != nil { // an output is known by its first frame
		chosen = p.input.Spans(p.input.Beginning(chosen))
	}
	return p.covered(frames).Minus(chosen.Union(p.Frames))
}

// covered is those of some frames that go into the pass, in any stream.
func (p Plan) covered(frames frame.Set) frame.Set {
	if p.input != nil {
		frames = p.input.covered(frames)
	}
	if frames = frames.Minus(p.Omits); frames.Empty() {
		return nil
	}
	return p.within(frames, p.Frames)
}

// within is those of some frames whose tasks a choice selects. Either set stands for all frames if it is empty.
func (p Plan) within(frames, chosen frame.Set) frame.Set {
	if chosen.Empty() {
		return frames
	}
	if chosen = p.Spans(p.TasksOf(chosen)); frames.Empty() {
		return chosen
	}
	return frames.Intersect(chosen)
}

// Narrow keeps the choice of one of the pass's redos to the tasks that the pass has. It refuses if none is left.
func (p Plan) Narrow(redo *client.PassSpec) error {
	streams := p.Streams
	if len(redo.Streams) > 0 {
		streams = slices.DeleteFunc(slices.Clone(redo.Streams), func(group string) bool { return !p.names(group) })
	}
	frames, only := p.within(redo.Frames, p.Frames), p.narrowOnly(redo.Only)
	if len(streams) == 0 && len(redo.Streams) > 0 || frames.Empty() && !redo.Frames.Empty() ||
		len(only) == 0 && len(redo.Only) > 0 {
		return fmt.Errorf("pass %s has no task among those streams and frames", p.Name)
	}
	redo.Streams, redo.Frames, redo.Only = streams, frames, only
	return nil
}

func (p Plan) narrowOnly(asked map[string]frame.Set) map[string]frame.Set {
	if len(p.Only) == 0 {
		return asked
	}
	only := map[string]frame.Set{}
	for group, chosen := range p.Only {
		if frames := p.within(asked[group], chosen); !frames.Empty() && (len(asked) == 0 || asked[group] != nil) {
			only[group] = frames
		}
	}
	return only
}
