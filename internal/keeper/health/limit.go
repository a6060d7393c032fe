package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/flow/queueing"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// This file says what limits the cluster, as a function of its traffic alone. See journal/what-limits-the-cluster.md.
// There are two rules. A queue that frames are late in is limited by what it waits for most of the time. And a machine
// is slow if one of its figures is over twice the median of its peers', and above it by a noticeable margin.
const (
	most, slowFactor = 0.5, 2
	// ageMargin is that margin for a mean age, in seconds. Each frame then takes about a second longer.
	ageMargin = 0.5
	// shareMargin is that for a share of the time.
	shareMargin = 0.2
)

// bottlenecks lists what holds up the whole readout, a whole site, or all processing. It is given the slow machines.
func (t traffic) bottlenecks(slow []client.Limit) (all []client.Limit) {
	worse, better := t.sites[0], t.sites[1]
	if better.DebtBytes > worse.DebtBytes {
		worse, better = better, worse
	}
	for _, l := range []client.Limit{t.bottleneckAt(worse, better, slow), t.bottleneckAt(better, worse, slow)} {
		if l.Kind != "" && !slices.Contains(all, l) {
			all = append(all, l)
		}
	}
	// Until their windows have grown, short uplinks look like two short links that show no queue. Both are then named.
	if late(t.buffers) && (worse.starved() || better.starved()) && !worse.congested() && !better.congested() {
		all = append(all, client.Limit{Kind: client.LimitBuffer, Detail: fmt.Sprintf(
			"At most buffers a frame waits %s to reach a site, though the stores could take more.",
			span(median(t.buffers, delay)))})
	}
	if t.slots > 0 && t.slotsFull && float64(t.queued) > t.finished*timing.FrameLate.Seconds() {
		all = append(all, client.Limit{Kind: client.LimitWorkers, Detail: fmt.Sprintf(
			"There is no free slot among %s, and the queue has %s or more.", number(t.slots), count(t.queued, "task"))})
	}
	return all
}

// bottleneckAt is the zero Limit if the site keeps up, or if nothing holds most of its stores up.
func (t traffic) bottleneckAt(site, other siteTraffic, slow []client.Limit) client.Limit {
	switch {
	case site.rate() == 0 || !site.Behind && !late(site.stores):
		return client.Limit{}
	case site.busy():
		return site.ownStores()
	case !site.starved():
		return client.Limit{}
	case site.queues():
		return site.link(false)
	// The link's measured rate follows whatever arrives, so copies that wait for slow machines look like a full link.
	// A wait for credit is the stronger sign, and stands unless those machines could hold all the overdue frames.
	case site.waits(queueing.Credit) > site.waits(queueing.Source) && !site.heldUpBy(slow, t.buffers, 1):
		return site.link(slowFactor*site.rate() < site.LinkCapacity)
	// The stores have asked for bytes, and these come slowly. It is the link only if their sources are not to blame.
	case site.heldUpBy(slow, t.buffers, most),
		late(t.buffers) && totalQueue(t.buffers) >= most*float64(site.overdue):
		return client.Limit{}
	case other.busy():
		return other.ownStores()
	case site.nearCapacity():
		return site.link(false)
	}
	return client.Limit{}
}

func late(machines []machine) bool { return median(machines, delay) > timing.FrameLate.Seconds() }

func (s siteTraffic) rate() float64 { return s.LiveRate + s.BackfillRate }

// waits is the share of the time for which the site's stores wait for any of these.
func (s siteTraffic) waits(causes ...queueing.Cause) (share float64) {
	for _, m := range s.stores {
		for _, cause := range causes {
			share += float64(m.Waits[cause]) / float64(len(s.stores))
		}
	}
	return share
}

// busy reports whether the stores mostly wait for themselves, and starved whether they mostly wait for others.
func (s siteTraffic) busy() bool { return s.waits(queueing.Disk, queueing.Network) > most }
func (s siteTraffic) starved() bool {
	return s.rate() > 0 && s.waits(queueing.Credit, queueing.Source) > most
}

// nearCapacity reports whether the link carries about as much as it has lately been seen to.
func (s siteTraffic) nearCapacity() bool { return s.rate() > (1-shareMargin)*s.LinkCapacity }

// queues reports whether the link is full, and shows that as delay. The window's limit outlasts the queue that set it.
func (s siteTraffic) queues() bool {
	return s.nearCapacity() && median(s.stores, func(m machine) float32 { return m.LinkQueues }) > most
}

// heldUpBy reports whether slow buffers, or slow stores of the site, could hold a share of its overdue frames.
// Among hundreds of machines some are always slow, but they account for little of a whole site's debt.
func (s siteTraffic) heldUpBy(slow []client.Limit, buffers []machine, share float64) bool {
	buffers, stores := named(slow, buffers), named(slow, s.stores)
	// A full link lengthens every store's queue, so only the excess is a slow store's own doing.
	usual := median(s.stores, func(m machine) float32 { return float32(m.Queue) })
	held := totalQueue(buffers) + max(totalQueue(stores)-usual*float64(len(stores)), 0)
	return len(buffers)+len(stores) > 0 && held >= share*float64(s.overdue)
}

func totalQueue(machines []machine) (frames float64) {
	for _, m := range machines {
		frames += float64(m.Queue)
	}
	return frames
}

// named returns the machines that are themselves slow. A slow sender holds up no copy.
func named(slow []client.Limit, machines []machine) (found []machine) {
	isSlow := map[string]bool{}
	for _, l := range slow {
		isSlow[l.Name] = l.Kind != client.LimitSender
	}
	for _, m := range machines {
		if isSlow[m.name] {
			found = append(found, m)
		}
	}
	return found
}

func (s siteTraffic) congested() bool { return s.busy() || s.queues() }

func (s siteTraffic) ownStores() client.Limit {
	kind, cause, what := client.LimitStoreDisk, queueing.Disk, "disks"
	if s.waits(queueing.Network) > s.waits(queueing.Disk) {
		kind, cause, what = client.LimitStoreNetwork, queueing.Network, "own networks or processors"
	}
	worst := slices.MaxFunc(s.stores, func(a, b machine) int { return cmp.Compare(a.Waits[cause], b.Waits[cause]) })
	return client.Limit{Kind: kind, Name: s.Name, Detail: fmt.Sprintf(
		"The stores at %s wait %.0f%% of the time for their %s, and %s the most.",
		title(s.Name), 100*s.waits(cause), what, worst.name)}
}

// link blames the site's link, or if that is underused, the window which rations it.
func (s siteTraffic) link(underused bool) client.Limit {
	kind, what := client.LimitLink, "its link"
	if underused {
		kind, what = client.LimitWindow, "room in its window"
	} else if s.queues() {
		what = "its link, whose queue shows as delay"
	}
	return client.Limit{Kind: kind, Name: s.Name, Detail: fmt.Sprintf(
		"Copies to %s wait for %s. It takes %s/s, and its link was measured at %s/s.",
		title(s.Name), what, size(int64(s.rate())), size(int64(s.LinkCapacity)))}
}

// slowMachines lists those that are much slower than their peers.
func (t traffic) slowMachines() (all []client.Limit) {
	delays := make(map[string]float32, len(t.buffers))
	for _, b := range t.buffers {
		delays[b.name] = b.Delay
	}
	// A slow store makes its buffers late, and a slow buffer its stores. Those are not named as well.
	heldUp := map[string]bool{}
	for _, site := range t.sites {
		usual := usualOf(site.stores)
		for _, m := range site.stores {
			if kind, why := usual.slowStore(m, delays[m.From]); kind != "" {
				all, heldUp[m.From] = append(all, slow(kind, m.name, why)), true
			}
		}
	}
	usual := usualOf(t.buffers)
	for _, b := range t.buffers {
		if kind, why := usual.slowBuffer(b, heldUp[b.name]); kind != "" {
			all = append(all, slow(kind, b.name, why))
		}
	}
	for _, name := range t.slowWorkers {
		all = append(all, slow(client.LimitWorkers, name, "its tasks take over twice as long as the others'"))
	}
	return all
}

func slow(kind, name, why string) client.Limit {
	l := client.Limit{Kind: kind, Name: name, Slow: true}
	l.Detail = fmt.Sprintf("%s is slow: %s.", culprit(l), why)
	return l
}

func culprit(l client.Limit) string {
	if l.Kind == client.LimitSender {
		return "A sender to " + l.Name
	}
	return l.Name
}

// usual is the medians of some peers' figures.
type usual struct{ delay, upload, stopped, creditWait, diskWait, diskRate float64 }

func delay(m machine) float32 { return m.Delay }

func usualOf(peers []machine) usual {
	return usual{
		delay:      median(peers, delay),
		upload:     median(peers, func(m machine) float32 { return m.Upload }),
		stopped:    median(peers, func(m machine) float32 { return m.Stopped }),
		creditWait: median(peers, func(m machine) float32 { return m.Waits[queueing.Credit] }),
		diskWait:   median(peers, func(m machine) float32 { return m.Waits[queueing.Disk] }),
		diskRate:   -median(peers, func(m machine) float32 { return -m.DiskRate }), // of two, the quicker
	}
}

func standsOut(figure float32, usual, margin float64) bool {
	return float64(figure) > max(slowFactor*usual, usual+margin)
}

// slowStore is given the delay of the buffer whose copies take the store longest.
func (u usual) slowStore(m machine, buffersDelay float32) (kind, why string) {
	ownDelay := standsOut(m.Delay, max(u.delay, float64(buffersDelay)), ageMargin)
	slowDisk := slowFactor*float64(m.DiskRate) < u.diskRate
	diskDelay := m.DiskDelay > most*m.Delay
	switch {
	case standsOut(m.Stopped, u.stopped, shareMargin):
		return client.LimitStoreNetwork, stopped(m)
	case slowDisk && (ownDelay && diskDelay || standsOut(m.Waits[queueing.Disk], u.diskWait, shareMargin)):
		return client.LimitStoreDisk, fmt.Sprintf("a disk writes %s/s, where the others' write %s/s",
			size(int64(m.DiskRate)), size(int64(u.diskRate)))
	case !ownDelay || u.creditWait > most: // on a full link, some store is always last
		return "", ""
	case diskDelay:
		return client.LimitStoreDisk, waited("for its disks", m.Delay, u.delay)
	}
	return client.LimitStoreNetwork, waited("for its network", m.Delay, u.delay)
}

func (u usual) slowBuffer(m machine, heldUp bool) (kind, why string) {
	slowUploads := standsOut(m.Upload, u.upload, ageMargin)
	switch {
	case standsOut(m.Stopped, u.stopped, shareMargin):
		return client.LimitBuffer, stopped(m)
	case slowUploads && m.Waits[queueing.Disk] > m.Waits[queueing.Source]:
		return client.LimitBuffer, waited("for its disk", m.Upload, u.upload)
	case standsOut(m.Delay, u.delay, ageMargin) && !heldUp:
		return client.LimitBuffer, waited("to reach a site", m.Delay, u.delay)
	case slowUploads:
		return client.LimitSender, waited("for their bytes", m.Upload, u.upload)
	}
	return "", ""
}

func stopped(m machine) string {
	return fmt.Sprintf("it is stopped or lacks a processor for at least %.0f%% of the time", 100*m.Stopped)
}

func waited(what string, seconds float32, usual float64) string {
	return fmt.Sprintf("frames wait %.1f s %s, and %.1f s at the others", seconds, what, usual)
}
