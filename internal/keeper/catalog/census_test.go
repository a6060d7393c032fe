package catalog

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Each story is what a keeper hears, in order: NODE=N is an answer with incarnation N, and NODE- is no answer.
// It would found incarnation 9. The nodes are a buffer, and stores r0 and r1 at Ridgeway and c0 and c1 at Corbel.
func TestTheCensusFindsTodaysIncarnation(t *testing.T) {
	for _, story := range []struct{ name, hears, want string }{
		{"a new cluster founds one", "buffer=0 r0=0 r1=0 c0=0 c1=0", "chose 9, offers 9"},
		{"also with a store away", "buffer=0 r0=0 r1=0 c0=0 c1-", "chose 9, offers 9"},
		{"but not before all have been asked", "buffer=0 r0=0 r1=0 c0=0", "chose 0, offers 0"},
		{"nor while a site is silent", "buffer=0 r0=0 r1=0 c0- c1-", "chose 0, offers 0"},
		{"nor with one location's machines and few others", "buffer=0 r0=0 r1- c0=0 c1-", "chose 0, offers 0"},
		{"the last disk left gives its own to all", "buffer=0 r0=0 r1=0 c0=0 c1=5", "chose 5, offers 5"},
		{"the first to answer does not decide", "c1=5", "chose 0, offers 0"},
		{"a quorum does", "c1=5 buffer=7 r0=7 r1=7", "chose 7, offers 7 for certain, c1 is foreign"},
		{"a cut-off site goes by most of its own, and offers nothing", "r0=7 r1=7 c0- c1- buffer-", "chose 7, offers 0"},
		{"a tie decides nothing", "r0=5 r1=7 c0- c1- buffer-", "chose 0, offers 0"},
		{"an old disk that was alone gives way", "r0=5 r1- c0- c1- buffer- r1=7 c0=7", "chose 5, offers 0, r1 is foreign, c0 is foreign, mistaken"},
		{"and its incarnation is not offered to an empty one", "r0=5 buffer=0 r1- c0- c1-", "chose 5, offers 0"},
		{"a whole site's old disks do not outvote a quorum", "buffer=7 r0=7 r1=7 c0=5 c1=5", "chose 7, offers 7 for certain, c0 is foreign, c1 is foreign"},
		{"a machine with both has no vote", "r0=1 r1=1 c0=7 c1- buffer-", "chose 7, offers 0, r0 is foreign, r1 is foreign"},
	} {
		config := newScene(t).config
		c := NewCensus(config)
		for event := range strings.FieldsSeq(story.hears) {
			if name, said, answered := strings.Cut(event, "="); answered {
				c.Hear(config.Node(name), inventory.Incarnation(said[0]-'0'))
			} else {
				c.Miss(config.Node(strings.TrimSuffix(name, "-")))
			}
			c.Bootstrap(9)
		}
		got := fmt.Sprintf("chose %d, offers %d", c.Chosen(), c.Offer().Incarnation)
		if c.Offer().Certain {
			got += " for certain"
		}
		for _, n := range config.Nodes {
			if c.Foreign(n) {
				got += ", " + n.Name + " is foreign"
			}
		}
		if c.Mistaken() {
			got += ", mistaken"
		}
		if got != story.want {
			t.Errorf("%s: the census %s, want: %s", story.name, got, story.want)
		}
	}
}

// The readout and Ridgeway have lost their disks, and so has one store of three at Corbel. The other two, which have all that is left, start last.
func TestASitesSurvivorsAreWaitedFor(t *testing.T) {
	config := newScene(t).config
	config.Nodes = append(config.Nodes, &cluster.Node{Name: "c2", Role: cluster.Store, Location: config.Node("c0").Location})
	c, survivors := NewCensus(config), config.Select(config.Node("c0").Location, cluster.Store)[1:]
	for _, name := range []string{"buffer", "r0", "r1", "c0"} {
		c.Hear(config.Node(name), inventory.NoIncarnation)
	}
	for _, n := range survivors {
		c.Miss(n)
	}
	c.Bootstrap(9)
	for _, n := range survivors {
		if c.Hear(n, 5); c.Foreign(n) {
			t.Errorf("%s is taken for a store from before a wipe", n.Name)
		}
	}
}

// Bug 846: a keeper that was cut off before it learned a new cluster's incarnation took its site for one that had been wiped.
func TestAKeeperIsBlindUntilItKnowsTheIncarnationOrThatTheClusterIsNew(t *testing.T) {
	for hears, want := range map[string]bool{
		"buffer=0 r0=0 r1=0 c0=0 c1=0":                 false,
		"buffer=0 r0=0 r1=0 c0=0 c1=0 buffer- c0- c1-": false,
		"buffer=0 r0=0 r1=0 c0=0 c1-":                  true,
		"buffer=0 r0=0 r1=0 c0- c1-":                   true,
		"buffer=0 r0=0 r1=0 c0=5 c1=7":                 true,
		"buffer=0 r0=0 r1=0 c0=0 c1=1":                 true,
		"r0=7 r1=7 buffer- c0- c1-":                    false,
	} {
		config := newScene(t).config
		c := NewCensus(config)
		for event := range strings.FieldsSeq(hears) {
			if name, said, answered := strings.Cut(event, "="); answered {
				c.Hear(config.Node(name), inventory.Incarnation(said[0]-'0'))
			} else {
				c.Miss(config.Node(strings.TrimSuffix(name, "-")))
			}
		}
		if c.Blind() != want {
			t.Errorf("after %s, blind is %v", hears, !want)
		}
	}
}

// Bug 509. Any keeper may propose an incarnation, and sees the answers of any machines. All that find a winner must find the same.
func TestKeepersThatProposeAtOnceElectOneIncarnation(t *testing.T) {
	c := NewCensus(newScene(t).config)
	count := len(c.Sources())
	for split := range 1 << count {
		all := make([]inventory.Incarnation, count)
		for i := range all {
			all[i] = inventory.Incarnation(5 + split>>i&1)
		}
		winner := c.Elected(all)
		if winner == inventory.NoIncarnation {
			t.Errorf("%v elects none", all)
		}
		for silent := range 1 << count {
			heard := slices.Clone(all)
			for i := range heard {
				if silent>>i&1 == 1 {
					heard[i] = inventory.NoIncarnation
				}
			}
			got := c.Elected(heard)
			if mayWait := split != 0 || bits.OnesCount(uint(silent)) > 1; got != winner && (got != inventory.NoIncarnation || !mayWait) {
				t.Errorf("%v elects %d, and %v elects %d", all, winner, heard, got)
			}
		}
	}
}

// Bug 877. A keeper that is added along with stores and buffers finds those empty. The old ones refuse it until they have
// restarted with the new cluster file. They may also be down, or be without their disks.
func TestAddedMachinesDoNotPassForANewCluster(t *testing.T) {
	for name, old := range map[string]func(*Census, *cluster.Node){
		"silent": (*Census).Miss,
		"without their disks": func(c *Census, n *cluster.Node) {
			c.HearUpdate(n, inventory.Update{Gauges: inventory.Gauges{Disks: 1, DisksOut: make([]inventory.DiskProblem, 1)}})
		},
	} {
		for added := range 5 * 5 * 5 {
			config := newScene(t).config
			before := []*cluster.Node{config.Node("buffer"), config.Node("r0"), config.Node("c0")}
			config.Nodes = slices.Clone(before)
			counts := []int{added % 5, added / 5 % 5, added / 25}
			for i, like := range before {
				for range counts[i] {
					config.Nodes = append(config.Nodes, &cluster.Node{Role: like.Role, Location: like.Location})
				}
			}
			c := NewCensus(config)
			for _, n := range config.Nodes {
				if slices.Contains(before, n) {
					old(c, n)
				} else {
					c.HearUpdate(n, inventory.Update{Gauges: inventory.Gauges{Disks: 1}})
				}
				c.Bootstrap(9)
			}
			for _, n := range before {
				c.HearUpdate(n, inventory.Update{Incarnation: 5})
			}
			if got := c.Offer().Incarnation; got != 5 {
				t.Errorf("with the old machines %s, and %v added to the three locations, the census offers %d", name, counts, got)
			}
		}
	}
}
