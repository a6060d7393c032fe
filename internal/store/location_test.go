package store

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 703.
func TestAStoreThatStandsAtTheOtherSiteIsFoundOut(t *testing.T) {
	const near, far, silent = 100 * time.Microsecond, 25 * time.Millisecond, 0
	type trips = []time.Duration
	for _, c := range []struct {
		what       string
		own, other trips
		refused    bool
	}{
		{"it is where it is listed", trips{near, near}, trips{far, far}, false},
		{"it is at the other site", trips{far, silent}, trips{near, near}, true},
		{"it is there with another", trips{far, far, near}, trips{near, near}, true},
		{"others are misplaced", trips{near, far}, trips{near, far}, false},
		{"both sites are in one room", trips{10 * near}, trips{near / 10}, false},
		{"its own link is slow", trips{far}, trips{far}, false},
		{"its own site has a long queue", trips{20 * far}, trips{far}, false}, // bug 1101
		{"the other site is dark", trips{far}, trips{silent}, false},
		{"it is the first to start", trips{silent}, trips{near}, false},
	} {
		self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "a"}
		config := &cluster.Config{Sites: [2]string{"a", "b"}, Nodes: []*cluster.Node{self}}
		measured := map[string]time.Duration{}
		for site, all := range map[string]trips{"a": c.own, "b": c.other} {
			for i, trip := range all {
				peer := &cluster.Node{Role: cluster.Store, Location: site, Addr: fmt.Sprint(site, i)}
				config.Nodes, measured[peer.Addr] = append(config.Nodes, peer), trip
			}
		}
		measure := func(_ context.Context, addr string) time.Duration { return measured[addr] }
		if _, err := checkLocation(t.Context(), config, self, measure); (err != nil) != c.refused {
			t.Errorf("if %s: %v", c.what, err)
		} else if c.refused && !strings.Contains(err.Error(), "congested") { // bug 1101
			t.Errorf("a queue gives the same times as if %s, but the advice is only: %v", c.what, err)
		}
	}
}

// Bug 703.
func TestAStoreThatStartsWhileASiteIsDarkIsCheckedWhenThatReturns(t *testing.T) {
	self := &cluster.Node{Name: "new", Role: cluster.Store, Location: "a"}
	config := &cluster.Config{Sites: [2]string{"a", "b"}, Nodes: []*cluster.Node{
		self, {Role: cluster.Store, Location: "a", Addr: "a"}, {Role: cluster.Store, Location: "b", Addr: "b"},
	}}
	for _, standsAt := range config.Sites {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			measure := func(_ context.Context, addr string) time.Duration {
				if addr == standsAt {
					return 100 * time.Microsecond
				} else if time.Since(began) < time.Hour {
					return 0
				}
				return 25 * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			err := InItsPlace(ctx, config, self, measure, func(ctx context.Context) error { <-ctx.Done(); return nil })
			if (err != nil) != (standsAt == "b") || time.Since(began) < time.Hour {
				t.Errorf("at %s, it ran for %v: %v", standsAt, time.Since(began), err)
			}
		})
	}
}
