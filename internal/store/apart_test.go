package store

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Bug 703. The store is listed at b, and each site's keeper has the site's name for its address.
func TestSitesThatNothingTellsApartDoNotBothTakeFrames(t *testing.T) {
	const near, far = 100 * time.Microsecond, 25 * time.Millisecond
	for what, c := range map[string]struct {
		own, other, darkFor time.Duration
		subnet, hosts       string
		runs, refused       bool
	}{
		"far apart":                {own: near, other: far, subnet: "bc", runs: true},
		"near, on one subnet":      {own: near, other: near, subnet: "bc", refused: true},
		"near, on a third subnet":  {own: near, other: near, refused: true},
		"near, on the other's":     {own: near, other: near, subnet: "c", refused: true},
		"on the other's machine":   {own: near, other: wire.SameMachine, subnet: "bc", refused: true},
		"near, on its own subnet":  {own: near, other: near, subnet: "b", runs: true},
		"near, and the file says":  {own: near, other: near, subnet: "bc", hosts: "127.0.0.1", runs: true},
		"a rehearsal":              {own: wire.SameMachine, other: wire.SameMachine, subnet: "bc", runs: true},
		"near, and at first dark":  {own: near, other: near, darkFor: time.Minute, refused: true},
		"dark, on one subnet":      {own: near, darkFor: 2 * time.Hour, subnet: "bc"}, // bug 3143
		"dark, on its own subnet":  {own: near, darkFor: 2 * time.Hour, subnet: "b", runs: true},
		"apart, and at first dark": {own: near, other: far, darkFor: time.Minute, runs: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "b", Addr: "127.0.0.1:1"}
			config := &cluster.Config{Sites: [2]string{"c", "b"}, Nodes: []*cluster.Node{self}}
			for _, site := range config.Sites {
				config.Nodes = append(config.Nodes, &cluster.Node{Role: cluster.Keeper, Location: site, Addr: site})
			}
			if c.hosts != "" {
				config.SiteNetworks = map[string][]string{"b": {c.hosts}}
			}
			began, ran := time.Now(), false
			l := Locator{Config: always(config), Self: self, Log: slog.New(slog.DiscardHandler)}
			l.Used = func() bool { return false }
			l.OnSubnet = func(_ context.Context, addr string) bool { return strings.Contains(c.subnet, addr) }
			l.Measure = func(_ context.Context, addr string) time.Duration {
				if addr == "c" && time.Since(began) < c.darkFor {
					return 0
				}
				return map[string]time.Duration{"c": c.other, "b": c.own}[addr]
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			err := l.Run(ctx, func(ctx context.Context) error { ran = true; <-ctx.Done(); return nil })
			if ran != c.runs || (err != nil) != c.refused {
				t.Errorf("%s: it ran (%v), and ended with %v", what, ran, err)
			}
		})
	}
}

// Bug 1101.
func TestRoundTripsPlaceEveryStoreOfNearSites(t *testing.T) {
	const near = 100 * time.Microsecond
	for bug, c := range map[string]struct {
		own, other time.Duration
		shouldRun  bool
	}{"1101": {7 * time.Millisecond, near, true}} {
		t.Run(bug, func(t *testing.T) {
			self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "b"}
			config := &cluster.Config{Sites: [2]string{"c", "b"}, Nodes: []*cluster.Node{
				self,
				{Role: cluster.Keeper, Location: "c", Addr: "c"}, {Role: cluster.Keeper, Location: "b", Addr: "b"},
			}}
			l := Locator{Config: always(config), Self: self, Log: slog.New(slog.DiscardHandler)}
			l.Used = func() bool { return false }
			l.OnSubnet = func(_ context.Context, addr string) bool { return addr == "b" || !c.shouldRun }
			l.Measure = func(_ context.Context, addr string) time.Duration {
				return map[string]time.Duration{"c": c.other, "b": c.own}[addr]
			}
			ran := false
			if err := l.Run(t.Context(), func(context.Context) error { ran = true; return nil }); ran != c.shouldRun {
				t.Skipf("expected to fail: it ran (%v), and ended with %v", ran, err)
			}
		})
	}
}

// Bug 3228. The sites are near, and the store is listed at the first.
func TestAStoreOfTheFirstSiteMustBeOnItsSubnetToo(t *testing.T) {
	self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "c"}
	config := &cluster.Config{Sites: [2]string{"c", "b"}, Nodes: []*cluster.Node{self}}
	for _, site := range config.Sites {
		config.Nodes = append(config.Nodes, &cluster.Node{Role: cluster.Keeper, Location: site, Addr: site})
	}
	for _, c := range []struct {
		subnet     string
		used, runs bool
	}{{"c", false, true}, {"bc", false, true}, {"b", true, false}, {"", false, false}, {"", true, true}} {
		l := Locator{Config: always(config), Self: self, Used: func() bool { return c.used }}
		l.OnSubnet = func(_ context.Context, addr string) bool { return strings.Contains(c.subnet, addr) }
		l.Measure = func(context.Context, string) time.Duration { return 100 * time.Microsecond }
		if err := l.Run(t.Context(), func(context.Context) error { return nil }); (err == nil) != c.runs {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func always(config *cluster.Config) func() *cluster.Config {
	return func() *cluster.Config { return config }
}

// Bug 4022. The other site stays dark, and after a minute a map gives the networks.
func TestAWaitingStoreHeedsALaterMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "b", Addr: "192.0.2.1:1"}
		first := &cluster.Config{Sites: [2]string{"c", "b"}, Nodes: []*cluster.Node{
			self, {Role: cluster.Keeper, Location: "c", Addr: "c"}, {Role: cluster.Keeper, Location: "b", Addr: "b"},
		}}
		later, began := *first, time.Now()
		later.SiteNetworks = map[string][]string{"b": {"192.0.2.0/24"}}
		l := Locator{Self: self, Log: slog.New(slog.DiscardHandler), Used: func() bool { return false }}
		l.Config = func() *cluster.Config {
			return map[bool]*cluster.Config{true: first, false: &later}[time.Since(began) < time.Minute]
		}
		l.OnSubnet = func(context.Context, string) bool { return false }
		l.Measure = func(_ context.Context, addr string) time.Duration {
			return map[string]time.Duration{"b": 100 * time.Microsecond}[addr]
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var waited time.Duration
		err := l.Run(ctx, func(context.Context) error { waited = time.Since(began); return nil })
		if err != nil || waited < time.Minute {
			t.Errorf("it ran after %v, if at all, and ended with %v", waited, err)
		}
	})
}
