package store

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Bug 703.
func TestAStoreThatStandsAtTheOtherSiteIsFoundOut(t *testing.T) {
	const near, far, silent = 100 * time.Microsecond, 25 * time.Millisecond, 0
	type trips = []time.Duration
	for _, c := range []struct {
		what       string
		own, other trips
		want       string
	}{
		{"it is where it is listed", trips{near, near}, trips{far, far}, "placed"},
		{"it is at the other site", trips{far, silent}, trips{near, near}, "refused"},
		{"it is there with another", trips{far, far, near}, trips{near, near}, "refused"},
		{"others are misplaced", trips{near, far}, trips{near, far}, "placed"},
		{"both sites are in one room", trips{10 * near}, trips{near / 10}, "placed"},
		{"its own link is slow", trips{far}, trips{far}, "placed"},
		{"its own site has a long queue", trips{20 * far}, trips{far}, "placed"}, // bug 1101
		{"the other site is dark", trips{far}, trips{silent}, "unknown"},
		{"it is the first to start", trips{silent}, trips{near}, "unknown"},
		{"it is there with most stores", trips{far, near, near}, trips{near}, "refused"},
		{"all start together", trips{wire.Refused}, trips{wire.Refused}, "placed"},
		{"near sites start together", trips{near, wire.Refused, wire.Refused}, trips{near}, "placed"},
		{"a firewall hides how far its site is", trips{wire.Refused}, trips{near}, "unknown"},
		{"it is the first of a distant site", trips{silent}, trips{far}, "placed"},
		{"its site is dark but for another misplaced store", trips{silent, silent, near}, trips{near}, "unknown"},
	} {
		self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "a"}
		config := &cluster.Config{Sites: [2]string{"a", "b"}, Nodes: []*cluster.Node{self}}
		measured := map[string]time.Duration{}
		for site, all := range map[string]trips{"a": c.own, "b": c.other} {
			for i, trip := range all {
				peer := &cluster.Node{Role: cluster.Store, Location: site, Addr: fmt.Sprint(site, i)}
				if i == 0 {
					peer.Role = cluster.Keeper
				}
				config.Nodes, measured[peer.Addr] = append(config.Nodes, peer), trip
			}
		}
		measure := func(_ context.Context, addr string) time.Duration { return measured[addr] }
		placed, err := Locator{Config: always(config), Self: self, Measure: measure}.check(t.Context())
		if (err != nil) != (c.want == "refused") || placed != (c.want == "placed") {
			t.Errorf("if %s, it is not %s: %v, %v", c.what, c.want, placed, err)
		} else if err != nil && !strings.Contains(err.Error(), "congested") { // bug 1101
			t.Errorf("a queue gives the same times as if %s, but the advice is only: %v", c.what, err)
		}
	}
}

// Bug 703. The site at which it is listed is dark for an hour.
func TestANewStoreTakesNothingUntilItsPlaceIsKnown(t *testing.T) {
	self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "a"}
	config := &cluster.Config{Sites: [2]string{"a", "b"}, Nodes: []*cluster.Node{
		self, {Role: cluster.Store, Location: "a", Addr: "a"}, {Role: cluster.Store, Location: "b", Addr: "b"},
	}}
	for _, c := range []struct {
		standsAt   string
		used, runs bool
	}{{"a", false, true}, {"a", true, true}, {"b", false, false}, {"b", true, true}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			measure := func(_ context.Context, addr string) time.Duration {
				if addr == c.standsAt {
					return 100 * time.Microsecond
				} else if time.Since(began) < time.Hour {
					return 0
				}
				return 25 * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			ran, used := false, func() bool { return c.used }
			err := Locator{always(config), self, measure, used, slog.New(slog.DiscardHandler), nil}.
				Run(ctx, func(ctx context.Context) error { ran = true; <-ctx.Done(); return nil })
			if ran != c.runs || (err != nil) != (c.standsAt == "b") || time.Since(began) < time.Hour {
				t.Errorf("%+v: it ran (%v), and ended after %v: %v", c, ran, time.Since(began), err)
			}
		})
	}
}

// Bug 703.
func TestTheNetworksOfItsSitePlaceAStoreWithNoMeasurement(t *testing.T) {
	config := &cluster.Config{
		Sites:        [2]string{"a", "b"},
		SiteNetworks: map[string][]string{"a": {"127.0.0.0/8", "::1/128"}, "b": {"192.0.2.0/24"}},
	}
	for _, site := range []string{"a", "b"} {
		self := &cluster.Node{Name: "new", Role: cluster.Store, Location: site, Addr: "localhost:7000"}
		placed, err := Locator{Config: always(config), Self: self}.check(t.Context())
		if placed != (site == "a") || (err == nil) != placed {
			t.Errorf("listed at %s: %v, %v", site, placed, err)
		}
	}
}
