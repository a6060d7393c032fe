package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// Each story is what a keeper hears, in order. NODE=N is an answer with incarnation N, NODE=x one from unstamped disks
// of which one is out of service, and NODE- is no answer. The nodes are a buffer, and stores r0, r1, c0 and c1.
var foundingStories = []struct{ name, hears, want string }{
	{"empty disks may be founded", "buffer=0 r0=0 r1=0 c0=0 c1=0", "new"},
	{"but not with a store away", "buffer=0 r0=0 r1=0 c0=0 c1-", ""},
	{"nor with a buffer away", "buffer- r0=0 r1=0 c0=0 c1=0", ""},
	{"nor with a disk unread", "buffer=0 r0=0 r1=0 c0=0 c1=x", ""},
	{"nor before all have been asked", "buffer=0 r0=0 r1=0 c0=0", ""},
	{"nor once a site has fallen silent", "buffer=0 r0=0 r1=0 c0=0 c1=0 c0- c1-", ""},
	{"the last disk left gives its own to empty ones", "buffer=0 r0=0 r1=0 c0=0 c1=5", "5"},
	{"also if it comes late", "buffer=0 r0=0 r1=0 c0- c1- c1=5", "5"},
	{"and they then make it certain", "buffer=0 r0=0 r1=0 c0- c1=5 buffer=5 r0=5 r1=5", "5, certain"},
	{"the first to answer does not decide", "c1=5", ""},
	{"most machines in two locations do", "c1=5 buffer=7 r0=7 r1=7", "7, certain, not c1"},
	{"also against a whole site", "buffer=7 r0=7 r1=7 c0=5 c1=5", "7, certain, not c0, not c1"},
	{"and against an old ledger", "buffer=7 r0=7 r1=7 c0=5 c1- ledger=5", "7, certain, not c0"},
	{"a cut-off site goes by its own", "r0=7 r1=7 c0- c1- buffer-", "7"},
	{"unless they disagree", "r0=5 r1=7 c0- c1- buffer-", "not r0, not r1"},
	{"then the ledger decides", "r0=5 r1=7 c0- c1- buffer- ledger=7", "7, certain, not r0"},
	{"empty disks do not join an old ledger", "buffer=0 r0=0 r1=0 c0=0 c1=0 ledger=5", "new"},
	{"an old disk that was alone gives way", "r0=5 r1- c0- c1- buffer- r1=7", "not r1, mistaken"},
	{"a machine with two is never believed", "r0=1 r1=1 c0=7 c1- buffer-", "7, not r0, not r1"},
	{
		"bug 4126: a machine that has yet to be stamped is not foreign",
		"buffer=0 r0=5 r1=0 c0=0 c1=0 ledger=5",
		"5, certain",
	},
	{"bug 1263: an old buffer does not vouch for itself", "buffer=5 r0- r1- c0- c1-", "5"},
}

func TestAKeeperNeverGuessesTheIncarnation(t *testing.T) {
	for _, story := range foundingStories {
		config := newScene(t).config
		f := NewFounding(config)
		for event := range strings.FieldsSeq(story.hears) {
			switch name, said, answered := strings.Cut(event, "="); {
			case !answered:
				f.Miss(config.Node(strings.TrimSuffix(name, "-")))
			case name == "ledger":
				f.HearLedger(inventory.Incarnation(said[0] - '0'))
			case said == "x":
				f.Hear(
					config.Node(name),
					inventory.Update{Gauges: inventory.Gauges{Disks: 2, DisksOut: make([]inventory.DiskProblem, 1)}},
				)
			default:
				f.Hear(config.Node(name), inventory.Update{Incarnation: inventory.Incarnation(said[0] - '0')})
			}
		}
		if got := describeFounding(f, config); got != story.want {
			t.Errorf("%s: got %q, want %q", story.name, got, story.want)
		}
	}
}

func describeFounding(f *Founding, config *cluster.Config) string {
	var parts []string
	add := func(holds bool, part string) {
		if holds {
			parts = append(parts, part)
		}
	}
	offer := f.Offer()
	add(offer.Incarnation.Founded(), fmt.Sprint(offer.Incarnation))
	add(offer.Certain, "certain")
	add(f.IsNew(), "new")
	for _, n := range config.Nodes {
		add(f.Foreign(n), "not "+n.Name)
	}
	add(f.Mistaken(), "mistaken")
	return strings.Join(parts, ", ")
}

// The readout and Ridgeway have lost their disks, and so has one store of three at Corbel. The other two,
// which have all that is left, start last.
func TestASitesSurvivorsAreWaitedFor(t *testing.T) {
	config := newScene(t).config
	config.Nodes = append(config.Nodes,
		&cluster.Node{Name: "c2", Role: cluster.Store, Location: config.Node("c0").Location})
	c, survivors := NewFounding(config), config.Select(config.Node("c0").Location, cluster.Store)[1:]
	for _, name := range []string{"buffer", "r0", "r1", "c0"} {
		c.Hear(config.Node(name), inventory.Update{})
	}
	for _, n := range survivors {
		c.Miss(n)
	}
	if c.IsNew() {
		c.Confirm(9)
	}
	for _, n := range survivors {
		if c.Hear(n, inventory.Update{Incarnation: 5}); c.Foreign(n) {
			t.Errorf("%s is taken for a store from before a wipe", n.Name)
		}
	}
}

// Bug 877. A keeper that is added along with stores and buffers finds those empty. The old ones refuse it until they
// have restarted with the new cluster file. They may also be down, or be without their disks.
func TestAddedMachinesDoNotPassForANewCluster(t *testing.T) {
	for name, old := range map[string]func(*Founding, *cluster.Node){
		"silent": (*Founding).Miss,
		"without their disks": func(c *Founding, n *cluster.Node) {
			c.Hear(n, inventory.Update{Gauges: inventory.Gauges{Disks: 1, DisksOut: make([]inventory.DiskProblem, 1)}})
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
			c := NewFounding(config)
			for _, n := range config.Nodes {
				if slices.Contains(before, n) {
					old(c, n)
				} else {
					c.Hear(n, inventory.Update{Gauges: inventory.Gauges{Disks: 1}})
				}
				if c.IsNew() {
					c.Confirm(9)
				}
			}
			for _, n := range before {
				c.Hear(n, inventory.Update{Incarnation: 5})
			}
			if got := c.Offer().Incarnation; got != 5 {
				t.Errorf("with the old machines %s, and %v added, the keeper offers %d", name, counts, got)
			}
		}
	}
}
