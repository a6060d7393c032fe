package worker

import "errors"

// A resident or shared process can wear out, as by leaking up to its memory limit, and then refuse every frame.
// Only a fresh one shows whether the process is at fault or the frames are.

// maxPatience bounds the refusals in a row that a process is allowed, to 2 << maxPatience.
const maxPatience = 5

// errSpent has the process replaced, and its task given to a fresh one. A process's first task never gives it.
var errSpent = errors.New("the process may have failed for its earlier tasks")

// checkWear takes what each of a process's tasks has ended with, and returns the task's error.
func (p *process) checkWear(err error) error {
	if err == nil {
		p.refusals.Store(0)
	}
	if _, refused := errors.AsType[refusal](err); refused && p.refusals.Add(1) >= 2<<p.build.patience.Load() {
		return errSpent
	}
	return err
}

// noteSecondOpinion keeps a pass that fails everywhere from having its program loaded again for every other frame.
func (p *process) noteSecondOpinion(err error) {
	if patience := &p.build.patience; err == nil {
		patience.Store(0)
	} else {
		patience.Store(min(patience.Load()+1, maxPatience))
	}
}
