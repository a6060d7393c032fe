package task

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// A pass with Every has that for its span, and each task reads only its span's first frame. So its tasks are numbered
// without gaps, and cost the ledger and the stores one range a stream. Its inputs are numbered as its tasks are.

// inputsAmong is the numbers of the inputs that are among some of a source's frames or outputs.
func (p Plan) inputsAmong(frames frame.Set) frame.Set {
	if p.Every == nil {
		return frames
	}
	return p.Beginning(frames)
}

// sourceNumber undoes inputsAmong.
func (p Plan) sourceNumber(input uint32) uint32 {
	if p.Every == nil {
		return input
	}
	return p.First(input)
}

// supplied is a Supply in the numbers of inputs.
func (p Plan) supplied(s Supply) Supply {
	s.Here, s.Missing, s.Unknown = p.inputsAmong(s.Here), p.inputsAmong(s.Missing), p.inputsAmong(s.Unknown)
	return s
}

// TasksLost is the tasks that are one frame, and whose frame is among the lost. Any other task runs whatever it lacks.
func (p Plan) TasksLost(lost frame.Set) frame.Set {
	return p.tasksWithout(p.inputsAmong(lost))
}

// sampled trims each range of some raw frames to the first and the last that the pass's Every keeps. Those between
// stay, since a range for each could be millions. Count leaves them out.
func (p Plan) sampled(frames frame.Set) (sample frame.Set) {
	if p.Every == nil {
		return frames
	}
	for _, r := range frames {
		for _, tasks := range p.Beginning(frame.Set{r}) {
			sample = append(sample, frame.Range{From: p.First(tasks.From), To: p.First(tasks.To-1) + 1})
		}
	}
	return sample
}

// Count counts the frames in an answer of Reads.
func (p Plan) Count(read frame.Set) int {
	if p.input != nil {
		return p.input.Count(read)
	}
	return p.inputsAmong(read).Len()
}

// tasksWithout is the tasks that cannot run without some inputs.
func (p Plan) tasksWithout(missing frame.Set) frame.Set {
	if p.ListsInputs() {
		return nil
	}
	return missing
}
