package testbed

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A Step is one thing for the operator to do. Exactly one of Path, Cut and Card is set.
type Step struct {
	// At is in seconds from the detector's start. It is absent from the steps that set the network up.
	At   *float64 `json:"at_s,omitempty"`
	Path *Path    `json:"path,omitempty"`
	Cut  *Cut     `json:"cut,omitempty"`
	Card *Card    `json:"card,omitempty"`
}

// A Card is a cap on all that one host sends, and on all that it receives. 0 lifts it.
type Card struct {
	Host string  `json:"host"`
	Cap  float64 `json:"cap_mbit_s"`
}

// A Path is all the conditions between two zones, or inside one.
type Path struct {
	Zones       [2]string `json:"zones"`
	RoundTrip   float64   `json:"round_trip_ms"`
	LossPercent float64   `json:"loss_percent"` // each way
	// Cap is on all that one zone sends to the other. 0 is none.
	Cap float64 `json:"cap_mbit_s,omitempty"`
}

// A Cut makes packets vanish between the hosts of some locations and those of others, or ceases to.
type Cut struct {
	Sides  [2][]string `json:"sides"`
	OneWay bool        `json:"one_way,omitempty"` // only what the first side sends
	Ends   bool        `json:"ends,omitempty"`
}

// A zone is the hosts in one part of the network.
type zone struct {
	name  string
	hosts []*Host
}

func (p *Plan) zones() (zones []zone) {
	for _, h := range p.Hosts {
		i := slices.IndexFunc(zones, func(z zone) bool { return z.name == h.Zone })
		if i < 0 {
			i, zones = len(zones), append(zones, zone{name: h.Zone})
		}
		zones[i].hosts = append(zones[i].hosts, h)
	}
	return zones
}

func (z zone) reaches(location string) bool {
	return slices.ContainsFunc(z.hosts, func(h *Host) bool { return h.Location == location })
}

// part is the share that a zone has of a location's hosts with a role.
func (p *Plan) part(z zone, location string, role cluster.Role) float64 {
	all := p.running(location, role)
	here := slices.DeleteFunc(slices.Clone(all), func(h *Host) bool { return h.Zone != z.name })
	return float64(len(here)) / float64(max(len(all), 1))
}

// between is the share that crosses between two zones, of the traffic between a location's hosts with a role and a site's stores.
func (p *Plan) between(a, b zone, location string, role cluster.Role, site string) float64 {
	share := p.part(a, location, role) * p.part(b, site, cluster.Store)
	if a.name != b.name {
		share += p.part(b, location, role) * p.part(a, site, cluster.Store)
	}
	return share
}

// wide reports whether the way between two zones stands for the wide-area network. Between zones
// with a location in common it does only if buffers send that way and no worker reads that way.
func (p *Plan) wide(a, b zone) bool {
	var sent, read float64
	for _, site := range p.scenario.Sites {
		sent += p.between(a, b, cluster.Readout, cluster.Buffer, site.Name)
		read += p.between(a, b, site.Name, cluster.Worker, site.Name)
	}
	apart := !slices.ContainsFunc(a.hosts, func(h *Host) bool { return b.reaches(h.Location) })
	return apart || sent > 0 && read == 0
}

// linkShare is how much of a site's link a cap between two zones stands for.
// A cap between zones that both have hosts of the site would slow the site's own traffic.
func (p *Plan) linkShare(a, b zone, site string) float64 {
	if a.reaches(site) && b.reaches(site) || p.scenario.WAN.Link == 0 {
		return 0
	}
	return p.between(a, b, cluster.Readout, cluster.Buffer, site)
}

// pairs calls do for every two zones, and for each zone with itself.
func (p *Plan) pairs(do func(a, b zone)) {
	zones := p.zones()
	for i, a := range zones {
		for _, b := range zones[i:] {
			do(a, b)
		}
	}
}

// capped reports whether caps stand for all of a site's link.
func (p *Plan) capped(site string) bool {
	var share float64
	p.pairs(func(a, b zone) { share += p.linkShare(a, b, site) })
	return math.Abs(share-1) < 1e-9
}

// checkSags refuses a sag that no cap could play.
func (p *Plan) checkSags() error {
	for _, f := range p.scenario.Faults {
		for _, t := range f.Targets {
			if f.Do == scenario.Sag && !p.capped(t.Location) {
				return fmt.Errorf("line %d, %v: the layout's zones leave the link of %s without a cap", f.Line, f, t.Location)
			}
		}
	}
	return nil
}

// path is the conditions between two zones at a time. Where faults overlap the worst counts, as in a drill.
func (p *Plan) path(a, b zone, at time.Duration) *Path {
	s := p.scenario
	loss, left := s.WAN.Loss, map[string]float64{s.Sites[0].Name: 1, s.Sites[1].Name: 1}
	var delays []time.Duration
	for _, f := range s.Faults {
		if at < f.At || f.For > 0 && at >= f.At+f.For {
			continue
		}
		for _, t := range scenario.Draw(f, f.Targets) {
			switch crosses := a.reaches(t.Location) || b.reaches(t.Location); {
			case f.Do == scenario.Sag:
				left[t.Location] = min(left[t.Location], f.To)
			case f.Do == scenario.Lossy && crosses:
				loss = max(loss, f.To)
			case f.Do == scenario.Reroute && crosses:
				delays = append(delays, f.Delay)
			}
		}
	}
	if len(delays) == 0 {
		delays = append(delays, s.WAN.Delay)
	}
	path := &Path{Zones: [2]string{a.name, b.name}, RoundTrip: 2 * float64(slices.Max(delays)) / float64(time.Millisecond), LossPercent: 100 * loss}
	for _, site := range s.Sites {
		if share := p.linkShare(a, b, site.Name); share > 0 {
			path.Cap += max(math.Round(share*left[site.Name]*s.WAN.Link*s.Load.Rate*8/1e6), 1)
		}
	}
	return path
}

// timetable lists the wide paths as they begin, and then each change, in order of time.
func (p *Plan) timetable(c *cluster.Config) (steps []Step) {
	times := []time.Duration{-1}
	for _, f := range p.scenario.Faults {
		times = append(times, f.At, f.At+f.For)
	}
	slices.Sort(times)
	last, caps := map[[2]string]Path{}, map[string]float64{}
	for _, at := range slices.Compact(times) {
		var when *float64
		if at >= 0 {
			when = new(at.Seconds())
		}
		p.pairs(func(a, b zone) {
			if path := p.path(a, b, at); p.wide(a, b) && *path != last[path.Zones] {
				last[path.Zones], steps = *path, append(steps, Step{At: when, Path: path})
			}
		})
		now := p.cardCaps(c, at)
		for _, h := range p.Hosts {
			if now[h.Name] != caps[h.Name] {
				steps = append(steps, Step{At: when, Card: &Card{h.Name, now[h.Name]}})
			}
		}
		caps = now
		for _, f := range p.scenario.Faults {
			if f.Do == scenario.Cut && (at == f.At || at == f.At+f.For) {
				steps = append(steps, Step{At: when, Cut: &Cut{Sides: sides(f, c), OneWay: f.OneWay, Ends: at > f.At}})
			}
		}
	}
	return steps
}

// cardCaps is the lowest cap at a time, in Mbit/s, of each host that has a node with a slow link.
func (p *Plan) cardCaps(c *cluster.Config, at time.Duration) map[string]float64 {
	caps := map[string]float64{}
	for _, f := range p.scenario.Faults {
		if f.Do != scenario.SlowLink || at < f.At || f.For > 0 && at >= f.At+f.For {
			continue
		}
		for _, n := range draw(f, c) {
			host := p.Hosts[slices.IndexFunc(p.Hosts, func(h *Host) bool { return h.has(n.Name) })].Name
			caps[host] = min(cmp.Or(caps[host], math.Inf(1)), max(math.Round(f.To*8/1e6), 1))
		}
	}
	return caps
}

// sides names the locations on each side of a cut.
func sides(f scenario.Fault, c *cluster.Config) (sides [2][]string) {
	for _, location := range c.Locations() {
		if whole := (scenario.Target{Location: location}); slices.Contains(f.Targets, whole) {
			sides[0] = append(sides[0], location)
		} else if len(f.From) == 0 || slices.Contains(f.From, whole) {
			sides[1] = append(sides[1], location)
		}
	}
	return sides
}

// Print tells the operator what to provide, and what to do.
func (p *Plan) Print(w io.Writer) {
	cli.Row(w, "GROUP", "HOSTS", "FROM", "TO", "CORES", "LOCATION", "ZONE", "RUNS")
	cores := 0
	for _, group := range groups(p.Hosts) {
		h := group[0]
		cores += h.Cores * len(group)
		cli.Row(w, h.Group, len(group), h.Name, group[len(group)-1].Name, h.Cores, h.Location, h.Zone, strings.Trim(fmt.Sprint(h.Runs), "[]"))
	}
	s := p.scenario
	fmt.Fprintf(w, "\nThat is %d hosts and %d cores, with packets of %d bytes.\n", len(p.Hosts), cores, s.WAN.MTU)
	for _, site := range s.Sites {
		stored := s.Load.Rate * s.Duration.Seconds() * (1 + s.Load.Work.Output) / float64(site.Stores)
		fmt.Fprintf(w, "A store at %s gets %s on average, and needs room for held frames too.\n", site.Name, cli.Size(int64(stored)))
		if !p.capped(site.Name) {
			fmt.Fprintf(w, "The link of %s has no cap.\n", site.Name)
		}
	}
	p.printSurvey(w)
	fmt.Fprintln(w)
	cli.Row(w, "WHEN", "BETWEEN", "SET")
	for _, step := range p.Timetable {
		when := "before"
		if step.At != nil {
			when = fmt.Sprint(*step.At, " s")
		}
		switch {
		case step.Cut != nil:
			cli.Row(w, when, fmt.Sprint("locations ", step.Cut.Sides[0], " and ", step.Cut.Sides[1]), step.Cut)
		case step.Card != nil:
			cli.Row(w, when, "host "+step.Card.Host+" and all others", step.Card)
		default:
			cli.Row(w, when, "zones "+strings.Join(step.Path.Zones[:], " and "), step.Path)
		}
	}
}

func (c *Card) String() string {
	if c.Cap == 0 {
		return "lift the cap"
	}
	return fmt.Sprintf("cap %g Mbit/s each way", c.Cap)
}

func (p *Path) String() string {
	text := fmt.Sprintf("round trip %g ms, loss %.4g%% each way", p.RoundTrip, p.LossPercent)
	if p.Cap > 0 {
		text += fmt.Sprintf(", cap %g Mbit/s", p.Cap)
	}
	return text
}

func (c *Cut) String() string {
	switch {
	case c.Ends:
		return "end the cut"
	case c.OneWay:
		return "drop all that the first sends to the second"
	}
	return "drop every packet"
}

// groups sorts hosts by group, in order of first appearance.
func groups(hosts []*Host) (groups [][]*Host) {
	for _, h := range hosts {
		i := slices.IndexFunc(groups, func(g []*Host) bool { return g[0].Group == h.Group })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], h)
	}
	return groups
}
