package store

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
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

// A Locator finds out whether a store stands at the site that the cluster file says. If it does not, its copies would
// make frames pass for saved that are in one place only.
type Locator struct {
	// Config gives the newest map, since the cure for a wait is to change that.
	Config  func() *cluster.Config
	Self    *cluster.Node
	Measure RoundTrip
	// Used says whether the store has claimed a disk, and so has been found in its place before.
	Used func() bool
	Log  *slog.Logger
	// OnSubnet says whether an address is on one of this machine's own subnets.
	OnSubnet func(ctx context.Context, addr string) bool
}

// Run runs a store, unless it is misplaced. While that cannot be told, a new store waits. A used one runs, so that a
// lone survivor gives out its frames, and stops if it turns out to have been moved.
func (l Locator) Run(ctx context.Context, run func(context.Context) error) error {
	placed, err := l.check(ctx)
	if err != nil {
		return err
	}
	used := l.Used()
	if !placed && !used {
		l.Log.Warn("this new store waits for more machines of its site to answer, to make sure that it stands there")
		if err := await(ctx, sampleWait, l.check); err != nil || ctx.Err() != nil {
			return err
		}
		placed = true
	}
	checkApart := func(ctx context.Context) (bool, error) { return l.checkApart(ctx, used) }
	apart, err := checkApart(ctx)
	if err != nil {
		return err
	}
	if !apart && !used {
		l.Log.Warn("this new store waits for the other site to answer, to make sure that it stands apart from that; " +
			"to go on without it, list each site's networks, or its stores' hosts, under site_networks")
		if err := await(ctx, sampleWait, checkApart); err != nil || ctx.Err() != nil {
			return err
		}
		apart = true
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	group.Go(func() error { defer stop(); return run(ctx) })
	if !placed {
		group.Go(func() error { return await(ctx, recheckEvery, l.check) })
	}
	if !apart {
		group.Go(func() error { return await(ctx, sampleWait, checkApart) })
	}
	return group.Wait()
}

// await checks again and again, until a check succeeds or fails.
func await(ctx context.Context, pause time.Duration, check func(context.Context) (bool, error)) (err error) {
	for shown := false; !shown && err == nil && clock.Sleep(ctx, pause); {
		shown, err = check(ctx)
	}
	return err
}

// checkApart fails if the other site is so near that check cannot tell the two apart, and nothing else does.
func (l Locator) checkApart(ctx context.Context, used bool) (apart bool, _ error) {
	if l.Config().SiteNetworks != nil {
		return true, nil
	}
	otherSite := l.Config().OtherSite(l.Self.Location)
	other, _ := l.distance(ctx, otherSite)
	if other >= farAway {
		return true, nil
	}
	switch own, _ := l.distance(ctx, l.Self.Location); own {
	case wire.SameMachine: // this machine is all of its site, as in a rehearsal
		return true, nil
	case 0: // a lone survivor must give out its frames
		return false, nil
	}
	withOwn, withOther := l.sharesSubnet(ctx, l.Self.Location), l.sharesSubnet(ctx, otherSite)
	// Where subnets say nothing, keeping one site out is enough. The other goes on, so no frame is refused.
	goesOn := l.Config().SiteNumber(l.Self.Location) == 0 && (withOwn || used && !withOther)
	if withOwn && !withOther || goesOn {
		return true, nil
	} else if other == 0 || other == wire.Refused {
		return false, nil
	}
	return false, fmt.Errorf("nothing shows that %s stands at %s: %s is under %v away, and its subnet is not its "+
		"site's alone. Correct its location, or list each site's networks, or its stores' hosts, under site_networks",
		l.Self.Name, l.Self.Location, otherSite, farAway)
}

// sharesSubnet reports whether one of a site's keepers is on a subnet of this machine's.
func (l Locator) sharesSubnet(ctx context.Context, site string) bool {
	onSubnet := func(n *cluster.Node) bool { return l.OnSubnet(ctx, n.Now().Addr) }
	return slices.ContainsFunc(l.Config().Select(site, cluster.Keeper), onSubnet)
}

// check fails for a store that is misplaced. If it is not placed either, a later check may find out more.
func (l Locator) check(ctx context.Context) (placed bool, _ error) {
	if l.Config().SiteNetworks != nil {
		host, _, _ := net.SplitHostPort(l.Self.Addr)
		addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if placed, err := l.Config().InItsNetworks(l.Self, addresses); placed || err != nil {
			return placed, err
		}
	}
	otherSite := l.Config().OtherSite(l.Self.Location)
	var own, other time.Duration
	for range 3 { // a queue can lengthen one measurement
		var most bool
		own, most = l.distance(ctx, l.Self.Location)
		ownNear := own != 0 && own < farAway
		if ownNear && most {
			return true, nil
		}
		switch other, _ = l.distance(ctx, otherSite); {
		case other == 0 || other == wire.Refused:
			return ownNear, nil
		case other >= farAway || other == wire.SameMachine:
			return true, nil
		case own < farAway: // the few that answer, if any, may be misplaced with it
			return false, nil
		case own < farFactor*other:
			return true, nil
		}
	}
	return false, fmt.Errorf("the cluster file puts %s at %s, but that site's machines are %v away and %s's only %v: "+
		"if that is not where it stands, correct its location and run init again; "+
		"otherwise start it again once its site's network is less congested",
		l.Self.Name, l.Self.Location, own, otherSite, other)
}

// distance is the median round trip to a site's other machines, or 0 if none answers. most says that at least half do,
// and not all by a refusal.
// It takes those that are listed first, since they are the least likely to be new.
func (l Locator) distance(ctx context.Context, site string) (_ time.Duration, most bool) {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	keepers := l.Config().Select(site, cluster.Keeper)
	peers := slices.Concat(keepers, l.Config().Select(site, cluster.Store))
	peers = slices.DeleteFunc(peers, func(n *cluster.Node) bool { return n == l.Self })
	trips := make([]time.Duration, min(len(peers), sampleSize))
	var measuring sync.WaitGroup
	for i := range trips {
		measuring.Go(func() { trips[i] = l.Measure(ctx, peers[i].Now().Addr) })
	}
	measuring.Wait()
	toKeepers := median(trips[:min(len(keepers), len(trips))])
	trips = slices.DeleteFunc(trips, func(d time.Duration) bool { return d == wire.SameMachine })
	asked := len(trips)
	if asked == 0 {
		return wire.SameMachine, true // the site has no other
	}
	if trips = slices.DeleteFunc(trips, func(d time.Duration) bool { return d == 0 }); len(trips) == 0 {
		return 0, false
	}
	if median(trips) == 0 {
		return wire.Refused, false
	}
	return max(median(trips), toKeepers), 2*len(trips) >= asked // many misplaced stores do not outvote the keepers
}

// beside names the other site's stores whose addresses are this computer's. Only a founding asks.
func (s *store) beside(ctx context.Context, _ wire.Peer, _ protocol.Done) (names []string, _ error) {
	for _, n := range s.Config.Select(s.Config.OtherSite(s.Self.Location), cluster.Store) {
		if wire.OnThisMachine(ctx, n.Now().Addr) {
			names = append(names, n.Name)
		}
	}
	return names, nil
}

// median is that of the round trips which were measured, or 0.
func median(trips []time.Duration) time.Duration {
	if trips = slices.DeleteFunc(slices.Clone(trips), func(d time.Duration) bool { return d <= 0 }); len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}
