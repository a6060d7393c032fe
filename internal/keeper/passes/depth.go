package passes

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
)

// Whether a result is whole depends on all that it rests on, and a keeper works that out again whenever the run
// changes. These bound how far it has to look. Other runs' files are not counted, since their verdicts are kept.
const (
	// maxRedoDepth bounds a redo of a redo of a redo, and so on.
	maxRedoDepth = 8
	// maxChain bounds the passes of one run that each read the one before, as an input or through a file.
	maxChain = 32
)

// checkDepth refuses a new pass that would rest on too long a chain of its run's passes.
func checkDepth(p results.Pass, known []results.Pass) error {
	c := chains{passes: map[string]results.Pass{}, lengths: map[string]int{}}
	for _, pass := range append(known, p) {
		c.passes[pass.Name] = pass
	}
	redos := 0
	for above := p; above.Redoes != ""; above = c.passes[above.Redoes] {
		redos++
	}
	switch {
	case redos > maxRedoDepth:
		return fmt.Errorf("%w: redos of redos may be %d deep; redo the first pass instead", task.ErrTooCostly,
			maxRedoDepth)
	case redos == 0 && c.length(p.Name) > maxChain:
		return fmt.Errorf("%w: a run's passes may form a chain of %d, by their inputs and files; "+
			"name a file as files/CHECKSUM to begin another", task.ErrTooCostly, maxChain)
	}
	return nil
}

type chains struct {
	passes  map[string]results.Pass
	lengths map[string]int
}

// length counts the passes of the longest chain that ends in the named one.
func (c chains) length(name string) int {
	p, exists := c.passes[name]
	if !exists || c.lengths[name] > 0 {
		return c.lengths[name]
	}
	c.lengths[name] = 1 // a request may name its own output
	longest := c.length(p.Input)
	for _, path := range p.Files {
		if key, err := frame.ParsePath(path); err == nil && key.Run == p.Run && !key.Series().File() {
			longest = max(longest, c.length(key.Pass))
		}
	}
	c.lengths[name] = longest + 1
	return longest + 1
}
