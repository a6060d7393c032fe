package health

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
)

const (
	// A machine is named once it has been slow in slowSamples of the last 32. A hiccup is over sooner, and a store that
	// is slow only while buffers give it frames stays named in between.
	slowSamples = 10
	// maxSlow bounds the slow machines that are listed.
	maxSlow = 10
)

// A slowRecord is a machine's latest finding, and a bit for each sample in which it had one. The latest is the lowest.
type slowRecord struct {
	client.Limit
	samples uint32
}

// limits lists the bottlenecks, and then the machines that keep being slow, the most constant first.
func (m *Monitor) limits(t traffic, early bool) []client.Limit {
	if !t.working {
		clear(m.slow)
		return nil
	}
	for name, r := range m.slow {
		if !early {
			r.samples <<= 1
		}
		if r.samples == 0 || t.silent[name] {
			delete(m.slow, name)
		}
	}
	slowNow := t.slowMachines()
	for _, l := range slowNow {
		r := cmp.Or(m.slow[l.Name], &slowRecord{})
		r.Limit, r.samples, m.slow[l.Name] = l, r.samples|1, r
	}
	records := slices.SortedFunc(maps.Values(m.slow), func(a, b *slowRecord) int {
		return cmp.Or(bits.OnesCount32(b.samples)-bits.OnesCount32(a.samples), strings.Compare(a.Name, b.Name))
	})
	all := t.bottlenecks(slowNow)
	for _, r := range records[:min(len(records), maxSlow)] {
		if bits.OnesCount32(r.samples) >= slowSamples {
			all = append(all, r.Limit)
		}
	}
	return all
}

// limit names what holds the cluster back.
func (f facts) limit() client.Verdict {
	d := begin("limit", "Nothing holds the cluster back")
	for _, l := range f.Limits {
		headline, todo := f.describe(l)
		d.raise(client.Warning, headline, todo, "%s", l.Detail)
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
