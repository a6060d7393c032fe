package health

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const (
	// A machine is named once it has been slow in slowSamples of the last 32. A hiccup is over sooner, and a store that
	// is slow only while buffers give it frames stays named in between.
	slowSamples = 10
	// maxSlow bounds the slow machines of one group that are listed apart. More have a common cause, and are one entry.
	maxSlow = 3
)

// A slowRecord is what has been found of one machine, by the kind of limit.
type slowRecord map[string]finding

// A finding is the latest of its kind, and a bit for each sample that had one. The latest sample is the lowest.
type finding struct {
	client.Limit
	samples uint32
}

func byConstancy(a, b finding) int {
	return cmp.Or(bits.OnesCount32(b.samples)-bits.OnesCount32(a.samples), strings.Compare(a.String(), b.String()))
}

// age makes way for a new sample.
func (r slowRecord) age() {
	for kind, f := range r {
		if f.samples <<= 1; f.samples == 0 {
			delete(r, kind)
		} else {
			r[kind] = f
		}
	}
}

// summary is the commonest finding, with the samples of all. One fault can show in several ways.
func (r slowRecord) summary() finding {
	commonest := slices.MinFunc(slices.Collect(maps.Values(r)), byConstancy)
	for _, f := range r {
		commonest.samples |= f.samples
	}
	return commonest
}

// limits lists the bottlenecks, and then the machines that keep being slow, the most constant first.
func (m *Monitor) limits(t traffic, early bool) []client.Limit {
	if !t.working {
		clear(m.slow)
		return nil
	}
	if !early {
		maps.DeleteFunc(m.slow, func(_ string, r slowRecord) bool { r.age(); return len(r) == 0 })
	}
	slowNow, groups := t.slowMachines(), t.groups()
	bottlenecks := t.bottlenecks(slowNow)
	if slices.ContainsFunc(bottlenecks, ofStores) { // a task's time then depends on which store it reads from
		slowNow = slices.DeleteFunc(slowNow, func(l client.Limit) bool { return l.Kind == client.LimitWorkers })
	}
	for _, l := range slowNow {
		if m.slow[l.Name] == nil {
			m.slow[l.Name] = slowRecord{}
		}
		m.slow[l.Name][l.Kind] = finding{l, m.slow[l.Name][l.Kind].samples | 1}
	}
	if len(t.buffers) == 0 {
		// The keeper's site is cut off from the readout. Its stores differ only in how the cut has caught them.
		maps.DeleteFunc(m.slow, func(name string, _ slowRecord) bool { return groups[name] != "" })
	}
	var lasting []finding
	for name, r := range m.slow {
		if f := r.summary(); bits.OnesCount32(f.samples) >= slowSamples && !t.silent[name] {
			lasting = append(lasting, f)
		}
	}
	slices.SortFunc(lasting, byConstancy)
	return append(bottlenecks, summarize(lasting, groups)...)
}

func ofStores(l client.Limit) bool {
	return l.Kind == client.LimitStoreDisk || l.Kind == client.LimitStoreNetwork
}

// groups gives the location of each buffer and store that answers. The workers are one group, with an empty name.
func (t traffic) groups() map[string]string {
	groups := map[string]string{}
	for _, b := range t.buffers {
		groups[b.name] = cluster.Readout
	}
	for _, site := range t.sites {
		for _, store := range site.stores {
			groups[store.name] = site.Name
		}
	}
	return groups
}

// summarize lists the findings in order. If a group has more than maxSlow, its first stands for all of them.
func summarize(findings []finding, groups map[string]string) (all []client.Limit) {
	members := map[string][]string{}
	for _, f := range findings {
		members[groups[f.Name]] = append(members[groups[f.Name]], f.Name)
	}
	for _, f := range findings {
		if group := members[groups[f.Name]]; len(group) <= maxSlow {
			all = append(all, f.Limit)
		} else if f.Name == group[0] {
			f.Detail += fmt.Sprintf(" So are %d of its peers, which suggests a common cause. They include %s.",
				len(group)-1, strings.Join(group[1:1+maxSlow], ", "))
			all = append(all, f.Limit)
		}
	}
	return all
}

// limit names what holds the cluster back.
func (f facts) limit() client.Verdict {
	d := begin("limit", "Nothing holds the cluster back")
	for _, l := range f.Limits {
		headline, todo := f.describe(l)
		f.warnAbout(d, cmp.Or(f.locationOf(l.Name), l.Name), headline, todo, "%s", l.Detail)
	}
	return d.Verdict
}

func (f facts) describe(l client.Limit) (headline string, todo advice) {
	switch {
	case l.Kind == client.LimitSender:
		return culprit(l) + " is slow", slowSender
	case l.Slow:
		return l.Name + " is slow", slowMachine
	case l.Kind == client.LimitBuffer:
		return "The buffers are the limit", buffersLimit
	case l.Kind == client.LimitWorkers:
		return "The workers are the limit", f.orStoppage(fallingBehind)
	case f.isCap(l):
		return title(l.Name) + "'s max_rate is the limit", capLimits
	case l.Kind == client.LimitLink:
		return title(l.Name) + "'s link is the limit", linkLimits
	case l.Kind == client.LimitWindow:
		return title(l.Name) + "'s window is the limit", windowLimits
	case l.Kind == client.LimitStoreDisk:
		return title(l.Name) + "'s disks are the limit", storesLimit
	}
	return title(l.Name) + "'s stores are the limit", storesLimit
}

// orLimit is the advice for a trouble that follows from whatever holds frames up at these sites, or on their way.
func (f facts) orLimit(otherwise advice, sites ...client.SiteHealth) advice {
	for _, l := range f.Limits {
		isHere := func(site client.SiteHealth) bool { return site.Name == l.Name || site.Name == f.locationOf(l.Name) }
		if l.Kind == client.LimitBuffer || l.Kind != client.LimitWorkers && slices.ContainsFunc(sites, isHere) {
			headline, todo := f.describe(l)
			return advice{otherwise.entry, headline + ". " + todo.action}
		}
	}
	return otherwise
}

// locationOf is that of a buffer or a store, or else empty.
func (f facts) locationOf(name string) string {
	if i := slices.IndexFunc(f.status.Nodes, func(n client.NodeStatus) bool { return n.Name == name }); i >= 0 {
		return f.status.Nodes[i].Location
	}
	return ""
}
