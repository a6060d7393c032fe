package watch

import (
	"context"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// inTwoLocations makes a call to every source, and waits until one has succeeded in each of two locations, or
// for secondLocationWait after the first. It returns the number of locations. The other calls go on.
func (w *Watcher) inTwoLocations(ctx context.Context, sources []*catalog.Source, call func(*cluster.Node) error) int {
	ended := make(chan string, len(sources)) // the location, or "" for a failure
	for _, s := range sources {
		w.Background.Go(func() {
			location := s.Location
			if call(s.Node) != nil {
				location = ""
			}
			ended <- location
		})
	}
	locations := map[string]bool{}
	var enough <-chan time.Time
	for left := len(sources); left > 0 && len(locations) < 2; left-- {
		select {
		case location := <-ended:
			if location != "" && !locations[location] {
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

// SecondLocationWait is how long opening or ending a run waits for a second
// location, once one machine has the record.
const SecondLocationWait = time.Second

// Promptly is how long a store has to take an output's second copy before another is asked as well.
const Promptly = 500 * time.Millisecond

// AskAll asks nodes at once. Those that fail leave a zero answer.
func AskAll[Req, Resp any](
	ctx context.Context, c *wire.Client, m wire.Method[Req, Resp], nodes []*cluster.Node, req Req,
) []Resp {
	answers := make([]Resp, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { answers[i], _ = m.Call(ctx, c, n, req) })
	}
	calls.Wait()
	return answers
}
