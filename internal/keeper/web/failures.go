package web

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// maxFailures bounds a list of failures, since a broken program can have millions.
const maxFailures = 300

// Failures is the first failed tasks of a pass, and how many more it has.
type Failures struct {
	Tasks []Task `json:"tasks"`
	More  int    `json:"more"`
}

// A Task is named by its stream or group, and its first frame.
type Task struct {
	Stream string `json:"stream"`
	Frame  uint32 `json:"frame"`
}

// Add takes in the failed tasks of one stream or group. first gives the frame with which a task begins.
func (f *Failures) Add(stream string, tasks frame.Set, first func(task uint32) uint32) {
	f.More += tasks.Len()
	for _, r := range tasks {
		for n := r.From; n < r.To && len(f.Tasks) < maxFailures; n++ {
			f.Tasks, f.More = append(f.Tasks, Task{stream, first(n)}), f.More-1
		}
	}
}
