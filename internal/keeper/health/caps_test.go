package health

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestACapThatYieldsIsAWarningForAWhile(t *testing.T) {
	w := newWorld(t)
	w.monitor.config.MaxRate = map[string]cluster.Rate{"corbel": 2e9}
	w.alter = func(s *Sample) { s.Pressed = true }
	w.pass(5)
	w.alter = nil
	w.pass(20)
	w.says("the link to corbel may exceed its max_rate of 2GB/s")
	w.pass(20)
	w.troubles()
	w.says("The link to corbel is kept to its max_rate")
}

func TestASiteThatIsHeldToItsCapDoesNotBlameTheNetwork(t *testing.T) {
	for _, test := range []struct {
		kind, want string
		maxRate    cluster.Rate
		pressed    bool
	}{
		{client.LimitLink, "max_rate", 100, false},
		{client.LimitWindow, "max_rate", 100, false},
		{client.LimitStoreDisk, "disks", 100, false},
		{client.LimitLink, "link", 100, true},
		{client.LimitLink, "link", 200, false},
		{client.LimitLink, "link", 0, false},
	} {
		f := facts{maxRate: map[string]cluster.Rate{"corbel": test.maxRate}, pressed: test.pressed}
		f.Sites = []client.SiteHealth{
			{Name: "ridgeway", LiveRate: 500}, {Name: "corbel", LiveRate: 60, BackfillRate: 35},
		}
		headline, _ := f.describe(client.Limit{Kind: test.kind, Name: "corbel"})
		if !strings.HasPrefix(headline, "Corbel's "+test.want) {
			t.Errorf("%+v: %s", test, headline)
		}
	}
}
