package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// Each site is judged by the round trips to sampleSize of its machines, which have sampleWait to answer.
	sampleSize = 7
	sampleWait = 500 * time.Millisecond
	// recheckEvery is the pause between checks, while a site is silent.
	recheckEvery = 10 * time.Second

	// A site is elsewhere if its round trip is at least farAway, which is 200 km of fibre, and farFactor times the
	// other site's, which is less. Closer sites cannot be told apart, and between them a queue passes for distance.
	farAway   = 2 * time.Millisecond
	farFactor = 10
)

// A RoundTrip measures the network's round trip to an address. It gives 0 if it cannot, or wire.SameMachine.
type RoundTrip func(ctx context.Context, addr string) time.Duration

// InItsPlace runs a store, unless it stands at another site than the cluster file says: its copies would make frames
// pass for saved that are in one place only. While that cannot be told, the store runs, and is checked again and again.
func InItsPlace(
	ctx context.Context, config *cluster.Config, self *cluster.Node, measure RoundTrip, run func(context.Context) error,
) error {
	settled, err := checkLocation(ctx, config, self, measure)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var checking sync.WaitGroup
	var misplaced error
	checking.Go(func() {
		for !settled && clock.Sleep(ctx, recheckEvery) {
			if settled, misplaced = checkLocation(ctx, config, self, measure); misplaced != nil {
				stop()
			}
		}
	})
	err = run(ctx)
	stop()
	checking.Wait()
	return cmp.Or(misplaced, err)
}

// checkLocation fails for a store that is misplaced. Unless it is settled, a later check may find out more.
func checkLocation(
	ctx context.Context, config *cluster.Config, self *cluster.Node, measure RoundTrip,
) (settled bool, _ error) {
	otherSite := config.OtherSite(self.Location)
	var own, other time.Duration
	for range 3 { // a queue can lengthen one measurement
		if own = distance(ctx, config, self, self.Location, measure); own < farAway {
			return own != 0, nil
		}
		if other = distance(ctx, config, self, otherSite, measure); other <= 0 || own < farFactor*other {
			return other != 0, nil
		}
		if other >= farAway { // a queue lengthens one of the two
			return false, nil
		}
	}
	return true, fmt.Errorf("the cluster file puts %s at %s, but that site's machines are %v away and %s's only %v: "+
		"if that is not where it stands, correct its location and run init again; "+
		"otherwise start it again once its site's network is less congested",
		self.Name, self.Location, own, otherSite, other)
}

// distance is the median round trip to a site's other machines, or 0 if none answers.
// It takes those that are listed first, since they are the least likely to be new.
func distance(
	ctx context.Context, config *cluster.Config, self *cluster.Node, site string, measure RoundTrip,
) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	peers := slices.Concat(config.Select(site, cluster.Keeper), config.Select(site, cluster.Store))
	peers = slices.DeleteFunc(peers, func(n *cluster.Node) bool { return n == self })
	trips := make([]time.Duration, min(len(peers), sampleSize))
	var measuring sync.WaitGroup
	for i := range trips {
		measuring.Go(func() { trips[i] = measure(ctx, peers[i].Addr) })
	}
	measuring.Wait()
	if !slices.ContainsFunc(trips, func(d time.Duration) bool { return d != wire.SameMachine }) {
		return wire.SameMachine // the site has no other
	}
	if trips = slices.DeleteFunc(trips, func(d time.Duration) bool { return d <= 0 }); len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}
