package cluster

import (
	"maps"
	"regexp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Resources are a worker's devices, or anything else that a task must have to itself: the IDs of each kind.
type Resources map[string][]string

var (
	resourceKind = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)
	resourceID   = regexp.MustCompile(`^[^,\s\x00]+$`)
)

// Problem says what is wrong with them, or is empty.
func (r Resources) Problem() string {
	if len(r) >= work.MaxKinds {
		return "has too many kinds"
	}
	for _, kind := range slices.Sorted(maps.Keys(r)) {
		ids := slices.Sorted(slices.Values(r[kind]))
		switch {
		case !resourceKind.MatchString(kind) || kind == work.Memory:
			return "a kind has only small letters, digits and _, and is not `memory`, which has a key of its own"
		case slices.ContainsFunc(ids, func(id string) bool { return !resourceID.MatchString(id) }):
			return "an ID of " + kind + " is empty, or has a comma or a space"
		case len(slices.Compact(ids)) < len(r[kind]):
			return "an ID of " + kind + " is listed twice"
		}
	}
	return ""
}

// Amounts is what one of a program's tasks takes of its worker, besides slots. It is nil if that is nothing.
func (p Program) Amounts() work.Amounts {
	if p.Memory == 0 && len(p.Needs) == 0 {
		return nil
	}
	amounts := work.Amounts{}
	for kind, count := range p.Needs {
		amounts[kind] = int64(count)
	}
	if p.Memory > 0 {
		amounts[work.Memory] = int64(p.Memory)
	}
	return amounts
}

// needs checks that some worker has all that a program needs.
func (c checker) needs(key string, p Program) {
	if len(p.Needs) == 0 {
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(p.Needs)) {
		c.must(p.Needs[kind] > 0, key+".needs."+kind, "must be more than 0")
	}
	c.must(!p.Shared, key+".needs", "a shared program's tasks are in one process, so none can have a resource to "+
		"itself; make the program resident")
	c.must(slices.ContainsFunc(c.config.Nodes, func(n *Node) bool { return n.Resources.Meet(p.Needs) }),
		key+".needs", "no worker has all of these among its `resources`")
}

// Meet reports whether there are enough for one task.
func (r Resources) Meet(needs map[string]int) bool {
	for kind, count := range needs {
		if len(r[kind]) < count {
			return false
		}
	}
	return true
}
