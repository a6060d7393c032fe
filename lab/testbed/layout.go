package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// observer is what a host runs to play the clients at its site. The detector needs
// no such word, since each buffer's host makes that buffer's frames.
const observer cluster.Role = "observer"

// A Layout says which hosts do what. It names none of them, so that it fits any machines.
type Layout struct {
	// AuditOneIn, if above 1, samples what the observers read back.
	AuditOneIn int     `yaml:"audit_one_in"`
	Groups     []Group `yaml:"groups"`
}

// A Group is some hosts that are alike.
type Group struct {
	Name     string `yaml:"name"`
	Count    int    `yaml:"count"`
	Cores    int    `yaml:"cores"` // the least that each host should have
	Location string `yaml:"location"`
	// Zone is the part of the network that the hosts are in, if that is not their location.
	// The operator sets delays and caps between zones.
	Zone string         `yaml:"zone"`
	Runs []cluster.Role `yaml:"runs"`
}

func (g Group) zone() string { return cmp.Or(g.Zone, g.Location) }

// LoadLayout reads a layout file.
func LoadLayout(path string) (*Layout, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{}
	if err := strictyaml.Decode(path, text, layout).Err(); err != nil {
		return nil, err
	}
	return layout, nil
}

// Hosts is how many hosts the layout needs.
func (l *Layout) Hosts() (n int) {
	for _, g := range l.Groups {
		n += g.Count
	}
	return n
}

// running is how many hosts of a location run a role.
func (l *Layout) running(location string, role cluster.Role) (n int) {
	for _, g := range l.Groups {
		if g.Location == location && slices.Contains(g.Runs, role) {
			n += g.Count
		}
	}
	return n
}

// check lists all the ways in which the layout does not fit a scenario.
func (l *Layout) check(s *scenario.Scenario) error {
	var mistakes []error
	must := func(ok bool, format string, args ...any) {
		if !ok {
			mistakes = append(mistakes, fmt.Errorf(format, args...))
		}
	}
	atSite := []cluster.Role{cluster.Store, cluster.Keeper, cluster.Ledger, cluster.Worker, observer}
	roles := map[string][]cluster.Role{cluster.Readout: {cluster.Buffer, cluster.Ledger}, s.Sites[0].Name: atSite, s.Sites[1].Name: atSite}
	for _, g := range l.Groups {
		must(g.Name != "" && g.Count > 0 && len(g.Runs) > 0, "the group %q needs a name, a count and something to run", g.Name)
		for _, role := range g.Runs {
			must(slices.Contains(roles[g.Location], role), "the group %s cannot run %q at %q", g.Name, role, g.Location)
		}
	}
	buffers, ledgers := l.running(cluster.Readout, cluster.Buffer), l.running(cluster.Readout, cluster.Ledger)
	must(0 < buffers && buffers <= s.Buffers(), "%d hosts run a buffer, and the scenario has %d buffers", buffers, s.Buffers())
	for _, site := range s.Sites {
		stores := l.running(site.Name, cluster.Store)
		must(stores == site.Stores, "%d hosts at %s run a store, and the scenario has %d stores there", stores, site.Name, site.Stores)
		must(l.running(site.Name, cluster.Ledger) == ledgers, "%s needs as many hosts that run a ledger as the readout has", site.Name)
		must(l.running(site.Name, cluster.Worker) > 0 || site.Workers == 0, "no host at %s runs a worker", site.Name)
		must(l.running(site.Name, observer) > 0, "no host at %s runs an observer", site.Name)
	}
	return errors.Join(mistakes...)
}
