package task

import (
	"errors"
	"fmt"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
)

// Every keeper holds each pass until its run is deleted, and goes through all of a run's passes whenever the run changes.
// So a definition is weighed before it is recorded. The unit is a step: one range of frames of one group, which takes
// some tens of nanoseconds each time, or stepBytes bytes of memory.
const (
	// MaxCost bounds one pass. Four such passes fill a run, and 128 fill the cluster.
	MaxCost     = 1 << 18
	RunCost     = 1 << 20
	ClusterCost = 1 << 25
	// OrdinaryCost is what a pass may cost without counting towards those sums. Only the number of such passes is limited.
	OrdinaryCost = 1 << 12

	stepBytes = 8
	inputCost = 1000 // following an input one pass up its chain, for every stream

	// maxGroupBytes bounds a pass's groups, and maxWildBytes those of their patterns that are more than a name.
	// Each name and pattern counts as JSON writes it in a list.
	maxGroupBytes, maxWildBytes = 64 << 10, 8 << 10
	listedBytes                 = len(`"",`)
	// maxPath is well above the longest path of an output.
	maxPath = 256
)

// ErrTooCostly marks a definition that a keeper cannot afford.
var ErrTooCostly = errors.New("the pass would cost the keepers too much")

// CheckBytes refuses groups and paths that are too long to work on. It reads no more than may be there, so it comes before all other checks.
func CheckBytes(spec client.PassSpec) error {
	all, wild := 0, 0
	for group, patterns := range spec.Groups {
		all += len(group) + 2*listedBytes
		for i := 0; i < len(patterns) && all <= maxGroupBytes; i++ {
			if all += len(patterns[i]) + listedBytes; all <= maxGroupBytes && IsWild(patterns[i]) {
				wild += len(patterns[i]) + listedBytes
			}
		}
		if all > maxGroupBytes || wild > maxWildBytes {
			return fmt.Errorf("%w: its groups may take %d bytes, and the patterns with wildcards among them %d", ErrTooCostly, maxGroupBytes, maxWildBytes)
		}
	}
	for name, path := range spec.Files {
		if len(path) > maxPath {
			return fmt.Errorf("%w: the path of its file %.80q may take %d bytes", ErrTooCostly, name, maxPath)
		}
	}
	return nil
}

// IsWild reports whether a pattern is more than a name.
func IsWild(pattern string) bool { return strings.ContainsAny(pattern, `*?[\`) }

// Cost is what a pass costs a keeper, in steps, if its run has so many streams.
func (p Plan) Cost(streams int) int {
	bytes := 0
	for _, pairs := range []map[string]string{p.Parameters, p.Files} {
		for name, value := range pairs {
			bytes += len(name) + len(value) + 2*listedBytes
		}
	}
	for _, patterns := range p.Groups {
		for _, pattern := range patterns {
			bytes += len(pattern) + listedBytes
		}
	}
	steps, _, _ := p.steps(streams)
	for _, redos := range p.Instead {
		for _, inputs := range redos {
			steps += len(inputs)
		}
	}
	return steps + bytes/stepBytes
}

// steps is the work of finding all of a pass's tasks once, which includes finding those of its input.
// It also bounds the pass's groups, and counts the ranges by which they may differ from each other.
func (p Plan) steps(streams int) (steps, groups, uneven int) {
	groups = streams
	if p.input != nil {
		steps, groups, uneven = p.input.steps(streams)
		steps += inputCost
	}
	if p.Members != nil {
		steps += groups * uneven // each member's inputs are joined to those of all before it
		groups = len(p.Members)
	}
	for _, named := range []int{len(p.Streams), len(p.Only)} {
		if named > 0 {
			groups = min(groups, named)
		}
	}
	for _, frames := range p.Only {
		steps, uneven = steps+len(frames), uneven+len(frames)
	}
	return steps + groups*len(p.Frames), groups, uneven
}

// CheckCost refuses a new pass that costs too much by itself. A redo has room for its own ranges on top, so that any pass can have one.
func (p Plan) CheckCost(streams int) error {
	if p.Redoes != "" {
		return p.checkSteps(streams, MaxCost+client.MaxRanges)
	}
	return p.checkSteps(streams, MaxCost)
}

// Unaffordable says why a keeper must leave alone a pass that is on record, or is nil. Only an earlier build can have recorded one:
// the bound is twice that for a new pass, so that neither a redo nor a stream that joins the run is enough to cross it.
func (p Plan) Unaffordable(streams int) error {
	for up := &p; up != nil; up = up.input {
		if err := CheckBytes(up.PassSpec); err != nil {
			return err
		}
	}
	return p.checkSteps(streams, 2*MaxCost)
}

func (p Plan) checkSteps(streams, most int) error {
	if steps, _, _ := p.steps(streams); steps > most {
		return fmt.Errorf("%w: its ranges of frames times its groups, with those of its inputs, come to %d, and may come to %d: "+
			"name fewer ranges or fewer streams", ErrTooCostly, steps, MaxCost)
	}
	return nil
}
