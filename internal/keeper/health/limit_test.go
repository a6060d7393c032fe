package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
)

// soundTraffic has the figures of links that are 70% used, with so many machines in each location.
func soundTraffic(machines int) traffic {
	t := traffic{working: true, slots: 100, finished: 10}
	for i := range machines {
		t.buffers = append(t.buffers, machine{fmt.Sprint("b", i), queueing.Figures{Delay: 0.4, Upload: 0.01}})
		for site, name := range []string{"ridgeway", "corbel"} {
			f := queueing.Figures{Delay: 0.4, From: fmt.Sprint("b", i), DiskRate: 100}
			f.Waits[queueing.Credit], f.Waits[queueing.Source] = 0.2, 0.7
			t.sites[site].stores = append(t.sites[site].stores, machine{fmt.Sprint(name[:1], i), f})
			t.sites[site].SiteHealth = client.SiteHealth{Name: name, LiveRate: 70, LinkCapacity: 100}
		}
	}
	return t
}

func (m *machine) waitFor(cause queueing.Cause) {
	m.Waits = [queueing.Causes]float32{}
	m.Waits[cause] = 1
}

func (s *siteTraffic) fallBehind(cause queueing.Cause, rate float64) {
	s.Behind, s.LiveRate = true, rate
	for i := range s.stores {
		s.stores[i].waitFor(cause)
	}
}

func (t *traffic) delayBuffers() {
	for i := range t.buffers {
		t.buffers[i].Delay = 9
	}
}

func TestWhatLimitsTheCluster(t *testing.T) {
	type site = *siteTraffic
	for _, test := range []struct {
		name, want string
		change     func(t *traffic, ridgeway, corbel site)
	}{
		{"sound", "", func(*traffic, site, site) {}},
		{"behind beside an idle link", "", func(_ *traffic, _, c site) { c.Behind = true }},
		{"cut off", "", func(t *traffic, r, c site) {
			t.delayBuffers()
			r.fallBehind(queueing.Source, 0)
			c.fallBehind(queueing.Credit, 0)
		}},
		{"full link", "link corbel", func(_ *traffic, _, c site) { c.fallBehind(queueing.Credit, 95) }},
		{"full link, wide window", "link corbel", func(_ *traffic, _, c site) { c.fallBehind(queueing.Source, 95) }},
		{"small window", "window corbel", func(_ *traffic, _, c site) { c.fallBehind(queueing.Credit, 30) }},
		{"all disks", "store_disk corbel", func(_ *traffic, _, c site) { c.fallBehind(queueing.Disk, 30) }},
		{"the repaying site's networks", "store_network ridgeway", func(_ *traffic, r, c site) {
			r.fallBehind(queueing.Network, 70)
			c.fallBehind(queueing.Source, 95)
		}},
		{"all uplinks", "buffer", func(t *traffic, r, c site) {
			t.delayBuffers()
			r.fallBehind(queueing.Source, 95)
			c.fallBehind(queueing.Source, 95)
		}},
		{"two links with queues", "link ridgeway, link corbel", func(t *traffic, r, c site) {
			t.delayBuffers()
			for _, s := range []site{r, c} {
				s.fallBehind(queueing.Source, 95)
				for i := range s.stores {
					s.stores[i].LinkQueues = 1
				}
			}
		}},
		{"too few slots", "workers", func(t *traffic, _, _ site) { t.slotsFull, t.queued = true, 30 }},
		{"a queue beside free slots", "", func(t *traffic, _, _ site) { t.queued = 30 }},
		{"a stopped store", "store_network c1", func(_ *traffic, _, c site) { c.stores[1].Stopped = 0.7 }},
		{"a stopped buffer", "buffer b1", func(t *traffic, _, _ site) { t.buffers[1].Stopped = 0.7 }},
		{"a busy disk", "", func(_ *traffic, _, c site) { c.stores[1].Waits[queueing.Disk] = 0.4 }},
		{"a slow disk", "store_disk c1", func(_ *traffic, _, c site) {
			c.stores[1].Waits[queueing.Disk], c.stores[1].DiskRate = 0.4, 10
		}},
		{"a slow disk that buffers avoid", "store_disk c1", func(_ *traffic, _, c site) {
			c.stores[1].Delay, c.stores[1].DiskDelay = 5, 4
		}},
		{"a disk that is given only a trickle", "store_network c1", func(_ *traffic, _, c site) {
			c.stores[1].Delay, c.stores[1].DiskRate = 5, 10
		}},
		{"a slow store is not its buffer's fault", "store_network c1", func(t *traffic, _, c site) {
			c.stores[1].Delay, t.buffers[1].Delay = 5, 2
		}},
		{"a slow buffer is not its store's fault", "buffer b1", func(t *traffic, _, c site) {
			c.stores[1].Delay, t.buffers[1].Delay = 5, 5
		}},
		{"a slow buffer is not the link's fault", "buffer b1", func(t *traffic, _, c site) {
			t.buffers[1].Delay = 5
			c.fallBehind(queueing.Source, 95)
		}},
		{"a link that once had a queue", "buffer b1", func(t *traffic, _, c site) {
			t.buffers[1].Delay = 5
			c.fallBehind(queueing.Source, 60)
			for i := range c.stores {
				c.stores[i].LinkQueues = 1
			}
		}},
		{"a store whose copies are moved away", "store_network c1", func(_ *traffic, _, c site) {
			c.stores[1].Delay = 1.2
			c.stores[1].waitFor(queueing.Credit)
		}},
		{"a slow sender", "sender b1", func(t *traffic, _, _ site) {
			t.buffers[1].Upload = 2
			t.buffers[1].waitFor(queueing.Source)
		}},
		{"a buffer's disk", "buffer b1", func(t *traffic, _, _ site) {
			t.buffers[1].Upload = 2
			t.buffers[1].waitFor(queueing.Disk)
		}},
	} {
		for _, machines := range []int{2, 5} {
			traffic := soundTraffic(machines)
			test.change(&traffic, &traffic.sites[0], &traffic.sites[1])
			var got []string
			for _, l := range slices.Concat(traffic.bottlenecks(traffic.slowMachines()), traffic.slowMachines()) {
				if got = append(got, l.String()); l.Slow != strings.Contains(l.Detail, l.Name+" is slow") {
					t.Errorf("%s: %+v", test.name, l)
				}
			}
			if strings.Join(got, ", ") != test.want {
				t.Errorf("%s, with %d machines: got %q, want %q", test.name, machines, got, test.want)
			}
		}
	}
}

func TestAMachineIsNamedOnlyWhileItKeepsBeingSlow(t *testing.T) {
	w, stopped := newWorld(t), float32(0)
	w.alter = func(s *Sample) {
		peer := client.NodeStatus{Name: "corbel-1", Location: "corbel", Role: "store", Up: true, CapacityBytes: 1e9}
		s.Status.Nodes, s.Strains = append(
			s.Status.Nodes,
			peer,
		), map[string]queueing.Figures{
			peer.Name: {Stopped: stopped},
		}
	}
	w.pass(5)
	stopped = 0.8
	w.pass(slowSamples - 1)
	w.troubles()
	w.pass(1)
	w.troubles("warning: corbel-1 is slow")
	stopped = 0
	w.pass(15)
	w.says("corbel-1 is slow: it is stopped")
	w.pass(15)
	w.troubles()
}

func TestAMachineIsNamedForItsCommonestFault(t *testing.T) {
	m, traffic := New(cluster.Defaults()), soundTraffic(3)
	var got []client.Limit
	for sample := range 20 {
		// A slow network holds up what leaves a buffer, and for a while after that only what comes in.
		if traffic.buffers[1].Upload, traffic.buffers[1].Delay = 3, 3; sample > 12 {
			traffic.buffers[1].Delay = 0
		}
		got = m.limits(traffic, false)
	}
	if fmt.Sprint(got) != "[buffer b1]" {
		t.Errorf("got %v", got)
	}
}

func TestASiteThatIsBehindGetsTheAdviceForItsLimit(t *testing.T) {
	w, figures := newWorld(t), queueing.Figures{}
	w.alter = func(s *Sample) {
		s.Strains = map[string]queueing.Figures{"corbel-0": figures}
		s.Debt.Sites[1].Frames = 50
	}
	advice := func() string {
		w.pass(40)
		isSites := func(v client.Verdict) bool { return v.Topic == "sites" }
		return w.health.Verdicts[slices.IndexFunc(w.health.Verdicts, isSites)].Action
	}
	if got := advice(); strings.Contains(got, "link") || strings.Contains(got, "keepers") {
		t.Errorf("with no limit, the advice is %q", got)
	}
	figures.Waits[queueing.Disk] = 1
	if got := advice(); !strings.HasPrefix(got, "Corbel's disks are the limit.") {
		t.Errorf("with slow disks, the advice is %q", got)
	}
}

// BenchmarkLimits is the work of one second, with 720 buffers and stores.
func BenchmarkLimits(b *testing.B) {
	config := cluster.Defaults()
	config.Sites = [2]string{"ridgeway", "corbel"}
	m, s, t := New(config), Sample{Strains: map[string]queueing.Figures{}}, soundTraffic(240)
	for location, machines := range map[string][]machine{
		cluster.Readout: t.buffers, "ridgeway": t.sites[0].stores, "corbel": t.sites[1].stores,
	} {
		for _, one := range machines {
			s.Status.Nodes = append(s.Status.Nodes, client.NodeStatus{Name: one.name, Location: location, Up: true})
			s.Strains[one.name] = one.Figures
		}
	}
	var h client.Health
	for second := range int64(20) {
		h = m.Observe(time.Unix(1e9+second, 0), s)
	}
	for h.IntakeRate = 1; b.Loop(); h.Machines = nil {
		m.limits(m.traffic(s, &h), false)
	}
}

// Bug 6483. Among many machines, some are always slow.
func TestSlowMachinesHideAFullLinkOnlyIfTheyCouldHoldItsDebt(t *testing.T) {
	for _, cause := range []queueing.Cause{queueing.Credit, queueing.Source} {
		for queue, want := range map[int]string{100: "[link corbel]", 1200: "[]"} {
			traffic := soundTraffic(24)
			corbel := &traffic.sites[1]
			corbel.fallBehind(cause, 99)
			corbel.overdue = 2400
			traffic.buffers[1].Delay, traffic.buffers[1].Queue = 5, queue
			corbel.stores[2].Stopped, corbel.stores[2].Queue = 0.7, queue
			if got := fmt.Sprint(traffic.bottlenecks(traffic.slowMachines())); got != want {
				t.Errorf("waiting for cause %d, with queues of %d: got %s, want %s", cause, queue, got, want)
			}
		}
	}
}

func TestLateBuffersDoNotHideALinkThatRepaysWhatTheyHaveReleased(t *testing.T) {
	traffic := soundTraffic(24)
	traffic.delayBuffers()
	traffic.sites[1].fallBehind(queueing.Source, 99)
	traffic.sites[1].overdue = 2400
	if got := fmt.Sprint(traffic.bottlenecks(nil)); got != "[link corbel buffer]" {
		t.Errorf("got %s", got)
	}
}

// lastingLimits is what m names once the traffic has lasted.
func lastingLimits(m *Monitor, t traffic) (got []client.Limit) {
	for range slowSamples {
		got = m.limits(t, false)
	}
	return got
}

// Bug 6483.
func TestManySlowMachinesOfOneGroupAreOneEntry(t *testing.T) {
	traffic := soundTraffic(24)
	for i := range 9 {
		traffic.buffers[i].Delay = 5
	}
	for i := range maxSlow {
		traffic.sites[1].stores[20+i].Stopped = 0.7
	}
	got := lastingLimits(New(cluster.Defaults()), traffic)
	if fmt.Sprint(got) != "[buffer b0 store_network c20 store_network c21 store_network c22]" {
		t.Fatalf("got %v", got)
	}
	if detail := got[0].Detail; !strings.Contains(detail, "8 of its peers") || !strings.Contains(detail, "b1, b2, b3") {
		t.Errorf("got %q", detail)
	}
}

// Bug 6483. A store that is given nothing remembers its last delay for minutes.
func TestTheStoresOfADarkSiteAreNotCalledSlow(t *testing.T) {
	m, lit := New(cluster.Defaults()), soundTraffic(5)
	lit.sites[1].stores[1].Delay = 5
	if got := lastingLimits(m, lit); len(got) != 1 {
		t.Fatalf("before the cut: %v", got)
	}
	dark := lit
	dark.buffers, dark.sites[0].stores = nil, nil
	if got := lastingLimits(m, dark); len(got) != 0 {
		t.Errorf("during the cut: %v", got)
	}
	if got := m.limits(lit, false); len(got) != 0 {
		t.Errorf("just after the cut: %v", got)
	}
}

// Bug 6831.
func TestNoWorkerIsCalledSlowWhileStoresAreTheLimit(t *testing.T) {
	for cause, want := range map[queueing.Cause]string{
		queueing.Network: "[store_network corbel]",
		queueing.Disk:    "[store_disk corbel]",
		queueing.Credit:  "[link corbel workers w]",
	} {
		traffic := soundTraffic(5)
		traffic.slowWorkers = []string{"w"}
		traffic.sites[1].fallBehind(cause, 95)
		if got := fmt.Sprint(lastingLimits(New(cluster.Defaults()), traffic)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
