package watch

import (
	"context"
	"iter"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// SecondLocationWait is how long opening or ending a run waits for a second
// location, once one machine has the record.
const SecondLocationWait = time.Second

// Promptly is how long a store has to take an output's second copy before another is asked as well.
const Promptly = 500 * time.Millisecond

// An Answer is what one node said.
type Answer[T any] struct {
	Node  *cluster.Node
	Value T
}

// Ask calls all nodes at once, and yields each outcome as it arrives. A node that fails comes with its error and
// no value, so silence cannot pass for an empty answer. Calls go on if the loop is left early.
func Ask[T any](nodes []*cluster.Node, call func(*cluster.Node) (T, error)) iter.Seq2[Answer[T], error] {
	return func(yield func(Answer[T], error) bool) {
		answers, errs, ended := make([]Answer[T], len(nodes)), make([]error, len(nodes)), make(chan int, len(nodes))
		for i, n := range nodes {
			go func() {
				value, err := call(n)
				if answers[i].Node, errs[i] = n, err; err == nil {
					answers[i].Value = value
				}
				ended <- i
			}()
		}
		for range nodes {
			if i := <-ended; !yield(answers[i], errs[i]) {
				return
			}
		}
	}
}

// AskAll is Ask for one request, and waits for every node. Both lists are in the order of nodes.
func AskAll[Req, Resp any](
	ctx context.Context, c *wire.Client, m wire.Method[Req, Resp], nodes []*cluster.Node, req Req,
) (answers []Answer[Resp], silent []*cluster.Node) {
	heard := make(map[*cluster.Node]Answer[Resp], len(nodes))
	for answer, err := range Ask(nodes, func(n *cluster.Node) (Resp, error) { return m.Call(ctx, c, n, req) }) {
		if err == nil {
			heard[answer.Node] = answer
		}
	}
	for _, n := range nodes {
		if answer, ok := heard[n]; ok {
			answers = append(answers, answer)
		} else {
			silent = append(silent, n)
		}
	}
	return answers, silent
}

// inTwoLocations makes a call to every source, and waits until one has succeeded in each of two locations, or
// for SecondLocationWait after the first. It returns the number of locations. The other calls go on.
func (w *Watcher) inTwoLocations(ctx context.Context, sources []*catalog.Source, call func(*cluster.Node) error) int {
	succeeded := make(chan string, len(sources))
	w.Background.Go(func() {
		defer close(succeeded)
		for answer, err := range Ask(NodesOf(sources), func(n *cluster.Node) (any, error) { return nil, call(n) }) {
			if err == nil {
				succeeded <- answer.Node.Location
			}
		}
	})
	locations := map[string]bool{}
	var enough <-chan time.Time
	for len(locations) < 2 {
		select {
		case location, more := <-succeeded:
			if !more {
				return len(locations)
			}
			if !locations[location] {
				locations[location], enough = true, time.After(SecondLocationWait)
			}
		case <-enough:
			return len(locations)
		case <-ctx.Done():
			return len(locations)
		}
	}
	return len(locations)
}

// NodesOf lists the machines of some sources.
func NodesOf(sources []*catalog.Source) (nodes []*cluster.Node) {
	for _, s := range sources {
		nodes = append(nodes, s.Node)
	}
	return nodes
}
