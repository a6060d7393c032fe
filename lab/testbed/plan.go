// Package testbed plays a scenario on many machines. It is `butterfly-lab testbed`.
//
// A Survey measures the hosts. Prepare turns a scenario, a layout and those hosts into a directory, which the operator
// copies to every host. Each host then runs Plain and Play by itself. No host gives another an order: all work from
// the same plan and the same start time. The network's faults are the operator's, who gets a timetable.
// The hosts' records are judged as a drill's are, and Records sums up the machines' load.
// docs/testbed.md has the steps.
package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/witness"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A plan's directory has these beside the cluster file and its secrets.
const (
	planFile     = "plan.json"
	scenarioFile = "scenario.yaml"
)

const (
	firstRun     = 1
	attemptsFile = "attempts.jsonl"
)

// A Plan is what each host runs, and what the operator does meanwhile.
type Plan struct {
	AuditOneIn int     `json:"audit_one_in"`
	Hosts      []*Host `json:"hosts"`
	Timetable  []Step  `json:"timetable"`
	// Spares are the listed hosts that have no part.
	Spares []string `json:"spares,omitempty"`

	dir      string
	scenario *scenario.Scenario
}

// A Host is one machine.
type Host struct {
	Name     string `json:"name"`
	Group    string `json:"group"`
	Cores    int    `json:"cores"`
	Location string `json:"location"`
	Zone     string `json:"zone"`
	// Addr is where it takes the plain TCP and other hosts' datagrams, or shows that its observer is at work.
	Addr  string         `json:"addr"`
	Runs  []cluster.Role `json:"runs"`
	Nodes []Node         `json:"nodes"`
	// Capacity is from the survey, if there was one. Margin is that over the load of a host which carries frames.
	Capacity *Capacity `json:"capacity,omitempty"`
	Margin   *float64  `json:"margin,omitempty"`
}

// A Node is one of a host's processes.
type Node struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
}

func (h *Host) runs(role cluster.Role) bool { return slices.Contains(h.Runs, role) }

func (h *Host) has(node string) bool {
	return slices.ContainsFunc(h.Nodes, func(n Node) bool { return n.Name == node })
}

// running lists the hosts that run a role: in one location, or in all if that is empty.
func (p *Plan) running(location string, role cluster.Role) []*Host {
	return slices.DeleteFunc(slices.Clone(p.Hosts), func(h *Host) bool {
		return !h.runs(role) || location != "" && h.Location != location
	})
}

// share is a host's place among those of its location that run a role.
func (p *Plan) share(h *Host, role cluster.Role) witness.Share {
	peers := p.running(h.Location, role)
	return witness.Share{Index: slices.Index(peers, h), Of: len(peers)}
}

// Prepare writes a plan into a new directory. The survey may be nil.
// Every listener gets a port of its own, counting up from firstPort.
func Prepare(
	dir string, s *scenario.Scenario, layout *Layout, hosts []Listed, survey map[string]Capacity, firstPort int,
) (*Plan, error) {
	if err := errors.Join(layout.check(s), checkFaults(s)); err != nil {
		return nil, err
	}
	chosen, spares, err := layout.assign(s, hosts, survey)
	if err != nil {
		return nil, err
	}
	if local.Exists(dir) {
		return nil, fmt.Errorf("%s has a cluster in it already: remove it, or choose another directory", dir)
	}
	port := firstPort - 1
	newAddr := func(host string) string {
		port++
		return net.JoinHostPort(host, strconv.Itoa(port))
	}
	p := &Plan{AuditOneIn: layout.AuditOneIn, dir: dir, scenario: s}
	for i, g := range layout.Groups {
		for _, listed := range chosen[i] {
			p.Hosts = append(p.Hosts, newHost(listed.Name, newAddr(listed.Name), g, survey, layout.needOf(g, s)))
		}
	}
	for _, h := range spares {
		p.Spares = append(p.Spares, h.Name)
	}
	if err := errors.Join(p.checkSags(), p.checkMargins()); err != nil {
		return nil, err
	}
	c, err := local.Prepare(dir, p.shape(newAddr), "")
	if err != nil {
		return nil, err
	}
	c.Stop()
	p.Timetable = p.timetable(c.Config)
	return p, errors.Join(
		os.WriteFile(filepath.Join(dir, scenarioFile), []byte(s.Source), 0o644),
		os.WriteFile(filepath.Join(dir, planFile), statefile.JSON(p), 0o644))
}

func newHost(name, addr string, g Group, survey map[string]Capacity, need Capacity) *Host {
	h := &Host{
		Name:     name,
		Group:    g.Name,
		Cores:    g.Cores,
		Location: g.Location,
		Zone:     g.zone(),
		Addr:     addr,
		Runs:     g.Runs,
	}
	if c, surveyed := survey[name]; surveyed {
		if h.Capacity = &c; need != (Capacity{}) {
			h.Margin = new(c.margin(need))
		}
	}
	return h
}

// shape is the scenario's cluster, with a keeper or a ledger member for each host that runs one.
// Its file has no absolute path, so it holds wherever a host copies it.
func (p *Plan) shape(newAddr func(host string) string) local.Shape {
	shape := p.scenario.Shape()
	shape.Ledgers = len(p.running(cluster.Readout, cluster.Ledger))
	for i, site := range p.scenario.Sites {
		shape.Sites[i].Keepers = len(p.running(site.Name, cluster.Keeper))
	}
	shape.Programs = map[string]cluster.Program{frame.Prompt: {
		Command: []string{"butterfly-lab", "drill", "program", scenarioFile},
		Dir:     ".", Link: cluster.Paths{scenarioFile},
		Shared: true, Unconfined: true, // the sandbox needs privileges that a borrowed host may not give
	}}
	tune := shape.Tune
	shape.Tune = func(c *cluster.Config) {
		tune(c)
		// Nothing is corrupted here. A drill's short period would have each store read all its data again every minute or two.
		c.ScrubPeriod = cluster.Defaults().ScrubPeriod
		p.place(c, newAddr)
	}
	return shape
}

// place deals each location's nodes of a role out to the hosts that run it, and gives them addresses there.
func (p *Plan) place(c *cluster.Config, newAddr func(host string) string) {
	c.SiteNetworks = map[string][]string{} // the hosts may all be in one room
	for _, n := range c.Nodes {
		hosts := p.running(n.Location, n.Role)
		h := hosts[slices.Index(c.Select(n.Location, n.Role), n)%len(hosts)]
		h.Nodes = append(h.Nodes, Node{n.Name, n.Role})
		for _, addr := range []*string{&n.Addr, &n.EtcdPeer, &n.EtcdClient} {
			if *addr != "" {
				*addr = newAddr(h.Name)
			}
		}
		if n.Role == cluster.Store {
			c.SiteNetworks[n.Location] = append(c.SiteNetworks[n.Location], h.Name)
		}
	}
}

// Load reads what Prepare wrote.
func Load(dir string) (*Plan, error) {
	p := &Plan{dir: dir}
	err := readJSON(filepath.Join(dir, planFile), p)
	if err == nil {
		p.scenario, err = scenario.Load(filepath.Join(dir, scenarioFile))
	}
	return p, err
}

// Host finds a host by name.
func (p *Plan) Host(name string) (*Host, error) {
	if i := slices.IndexFunc(p.Hosts, func(h *Host) bool { return h.Name == name }); i >= 0 {
		return p.Hosts[i], nil
	}
	return nil, fmt.Errorf("the plan has no host %q; its first is %q", name, p.Hosts[0].Name)
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
