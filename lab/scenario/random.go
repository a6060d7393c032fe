package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Random writes a scenario of under a minute that stays within the promises:
// whatever is destroyed is in one location, and the deadline is excused only
// while two faults together may leave no majority, no workers or no copy.
func Random(seed int64) string {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0xd1ce))}
	// What concerns disks has a source of its own, so that it leaves a seed's other draws as they were.
	ofDisks := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0xd15c))}
	g.disks = pick(ofDisks, 1, 1, 1, 2, 3)
	g.duration = g.between(40, 60)
	g.doomed = pick(g, local.Ridgeway, local.Corbel, local.Ridgeway, local.Corbel, cluster.Readout, Leader)
	fmt.Fprintf(&g.text, "# Made by `butterfly-lab drill random --seed %d`.\nname: random-%[1]d\nseed: %[1]d\n", seed)
	fmt.Fprintf(&g.text, "duration: %ds\ndeadline: 30s\nsettle: 80s\n", g.duration)
	g.writeShape()
	for range g.between(1, 2) {
		g.add(g.ofLocation)
	}
	for range g.between(1, 4) {
		g.add(g.ofMachine)
	}
	for range g.between(0, 3) {
		g.add(g.ofWork)
	}
	g.text.WriteString("faults:\n")
	g.writeEvents(0)
	earlier := len(g.events)
	g.Rand = ofDisks.Rand
	for range g.between(0, min(g.disks, 2)) {
		g.addExcusingNothing(g.ofDisk())
	}
	g.writeEvents(earlier) // last, since a fault's place in the file decides whom it draws
	g.text.WriteString(g.expectations())
	return g.text.String()
}

type generator struct {
	*rand.Rand
	text     strings.Builder
	duration int    // seconds, as all times here
	stores   int    // at the site that has fewer
	disks    int    // in each store
	doomed   string // the one location, or the Leader, that may lose data
	capped   bool   // only then can a link sag
	events   []event
}

// An event is a fault, and what it means for the expectations.
type event struct {
	at, length int
	text       string
	// where is the location whose processes it strikes, or everywhere, or empty.
	where string
	// blocks: results may stall if it meets another such. halts: even if it does not.
	blocks, halts bool
	// costs: frames may be refused, or emitted towards a dead buffer.
	costs bool
}

const everywhere = "*"

func (g *generator) between(least, most int) int { return least + g.IntN(most-least+1) }

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) site() (site, other string) {
	if g.IntN(2) == 0 {
		return local.Ridgeway, local.Corbel
	}
	return local.Corbel, local.Ridgeway
}

func (g *generator) writeShape() {
	streams, period, work := g.between(2, 10), pick(g, 250, 500, 1000, 1000), pick(g, 100, 400, 1000)
	// Either site alone is at most half busy.
	workers, slots := max(int(math.Ceil(2*float64(streams*(work+100))/float64(period))), 6), pick(g, 1, 2, 4)
	slots = max(min(slots, workers/5), workers/12) // 5 to about 12 processes
	ridgeway, corbel := g.between(2, 4), g.between(2, 4)
	g.stores = min(ridgeway, corbel)
	fmt.Fprintf(&g.text, "cluster:\n  readout: {nodes: %d, buffer: %ds}\n  sites:\n", g.between(1, min(streams, 4)), g.between(10, 16))
	rest := fmt.Sprintf("workers: %d, slots: %d", workers, slots)
	if g.disks > 1 {
		rest += fmt.Sprintf(", disks: %d", g.disks)
	}
	fmt.Fprintf(&g.text, "    ridgeway: {stores: %d, %s}\n    corbel: {stores: %d, %[2]s}\n", ridgeway, rest, corbel)
	fmt.Fprintf(&g.text, "load:\n  streams: %d\n  period: %dms\n  rate: %dMB/s\n  skew: %v\n  size_sigma: %v\n  runs: %d\n",
		streams, period, g.between(2, 4), pick(g, 0, 0.7, 1.5), pick(g, 0, 0.3, 0.5), pick(g, 1, 1, 2, 3))
	fmt.Fprintf(&g.text, "  work: {mean: %dms, sigma: %v, output: %d%%}\n  queries: {clients: 4, every: 1s}\n", work, pick(g, 0, 0.3, 0.5), pick(g, 1, 5, 10))
	delay, loss, link := pick(g, 5, 25, 25, 40), pick(g, 0, 0.1, 0.1, 0.5), pick(g, 1.6, 2, 2.5, 0)
	g.capped = link > 0
	fmt.Fprintf(&g.text, "wan: {delay: %dms, loss: %v%%, link: %v, mtu: %d, queue: 50ms}\n", delay, loss, link, pick(g, 9000, 9000, 1500))
}

// add draws until it has an event that leaves the processes of every other alone.
func (g *generator) add(draw func() event) {
	for range 20 {
		e := draw()
		e.at = g.between(3, g.duration-3)
		clashes := func(o event) bool {
			shared := e.where != "" && o.where != "" && (e.where == o.where || e.where == everywhere || o.where == everywhere)
			return shared && e.at <= o.end()+1 && o.at <= e.end()+1
		}
		if e.text != "" && !slices.ContainsFunc(g.events, clashes) {
			g.events = append(g.events, e)
			return
		}
	}
}

// addExcusingNothing looks for a time at which an event changes none of the expectations. It shortens the event as it goes.
func (g *generator) addExcusingNothing(e event) {
	count, expected := len(g.events), g.expectations()
	for range 100 {
		g.add(func() event { return e })
		if len(g.events) > count && g.expectations() == expected {
			return
		}
		g.events = g.events[:count]
		if e.length != forGood && g.IntN(4) == 0 {
			e.length = max(e.length-1, 4)
		}
	}
}

// forGood is the length of a fault that stays.
const forGood = 1000

func (e event) end() int { return e.at + e.length }

// strike is a fault of processes. It destroys only in the doomed location.
func (g *generator) strike(location string) string {
	kinds := []string{"kill", "power_loss", "pause"}
	if location == g.doomed {
		kinds = append(kinds, "wipe", "wipe", fmt.Sprintf("rollback, age: %ds", g.between(2, 20)))
	}
	return "do: " + pick(g, kinds...)
}

func (g *generator) ofLocation() event {
	site, other := g.site()
	e := event{length: g.between(4, 22), blocks: true}
	switch g.IntN(10) {
	case 0, 1:
		if g.capped {
			e.text = fmt.Sprintf("do: sag, target: %s, to: %d%%", site, pick(g, 10, 40, 60))
		}
	case 2:
		e.text = fmt.Sprintf("do: lossy, target: %s, to: %d%%", site, pick(g, 1, 5, 20))
	case 3, 4:
		e.text = "do: cut, target: " + site + pick(g, "", "", ", one_way: true", ", from: "+other, ", from: readout")
	case 5:
		e.text, e.halts, e.costs = "do: cut, target: "+pick(g, "readout", "[ridgeway, corbel]"), true, true
	case 6:
		e.text, e.where, e.halts, e.costs = "do: power_loss, target: [readout, ridgeway, corbel]", everywhere, true, true
		e.length = g.between(1, 5)
	case 7:
		e.text, e.where, e.costs = g.strike(cluster.Readout)+", target: readout", cluster.Readout, true
		e.length = g.between(1, 8)
	default:
		e.text, e.where = g.strike(site)+", target: "+site+pick(g, "", "", "/store", "/control"), site
	}
	return e
}

func (g *generator) ofMachine() event {
	site, _ := g.site()
	role := pick(g, "store", "store", "control", "control", "buffer")
	if role == "buffer" || role == "control" && g.IntN(3) == 0 {
		site = cluster.Readout
	}
	e := event{length: g.between(1, 12), where: site, blocks: true, costs: role == "buffer"}
	target := fmt.Sprintf("target: %s/%s, count: 1", site, role)
	switch choice := g.IntN(10); {
	case choice == 0:
		e.text = "do: fill_disk, " + target
	case choice == 1:
		e.text = fmt.Sprintf("do: slow_disk, %s, to: %dkB/s", target, pick(g, 100, 500))
	case choice == 2:
		e.text, e.blocks, e.costs = fmt.Sprintf("do: skew_clock, %s, by: %s", target, pick(g, "-10m", "30s", "2h")), false, false
	case choice == 3:
		e.text, e.where = g.strike(Leader)+", target: leader", everywhere
	case choice == 4 && site == g.doomed && role == "store":
		e.text, e.length = fmt.Sprintf("do: corrupt, target: %s/store, count: %d", site, g.between(1, 3)), 0
	case choice == 5 && site == g.doomed && role == "store" && g.stores > 2:
		e.text, e.length, e.blocks = "do: kill, "+target, forGood, false
	default:
		e.text = g.strike(site) + ", " + target
	}
	return e
}

// ofDisk is a disk that fails or hangs, or any fault of one disk among a store's several.
func (g *generator) ofDisk() event {
	site, _ := g.site()
	if g.disks > 1 && (g.doomed == local.Ridgeway || g.doomed == local.Corbel) {
		site = pick(g, site, g.doomed) // only there can a disk be lost
	}
	do := "do: " + pick(g, "fail_disk", "hang_disk")
	e := event{length: g.between(4, 22), where: site, blocks: true}
	oneDisk := fmt.Sprintf(", target: %s/store, count: 1, disks: 1", site)
	switch choice := g.IntN(10); {
	case choice == 0:
		e.text, e.where = do+", target: leader", everywhere
	case choice == 1:
		e.text, e.where, e.costs = do+", target: readout/buffer, count: 1", cluster.Readout, true
	case choice == 2:
		e.text = do + ", target: " + site + pick(g, "", "/store", "/control")
	case g.disks == 1 || choice == 3:
		e.text = fmt.Sprintf("%s, target: %s/%s, count: 1", do, site, pick(g, "store", "store", "control"))
	case choice <= 5 && site == g.doomed:
		e.text = "do: wipe" + oneDisk
	case choice <= 7 && site == g.doomed:
		e.text, e.length, e.blocks = "do: fail_disk"+oneDisk, forGood, false
	default:
		e.text = pick(g, do, do, do, "do: fill_disk", "do: slow_disk, to: 100kB/s") + oneDisk
		e.blocks = false // the store has other disks
	}
	return e
}

func (g *generator) ofWork() event {
	site, _ := g.site()
	e := event{length: g.between(3, 15)}
	switch g.IntN(8) {
	case 0, 1:
		e.text = fmt.Sprintf("do: preempt, target: %s/worker, share: %d%%%s", site, pick(g, 30, 50, 100), pick(g, "", ", notice: 1s"))
		e.where, e.blocks = site, true
	case 2:
		e.text, e.where = fmt.Sprintf("do: black_hole, target: %s/worker, count: %d", site, g.between(1, 2)), site
	case 3:
		e.text, e.where = fmt.Sprintf("do: grow, target: %s/worker, count: 2", site), site
	case 4:
		e.text, e.length, e.blocks, e.costs = "do: burst, target: detector, by: 2", g.between(2, 6), true, true
	case 5:
		e.text = "do: skip, target: detector, count: 1"
	case 6:
		e.text, e.length = fmt.Sprintf("do: poison, target: detector, count: %d", g.between(1, 3)), 0
	case 7:
		if !slices.ContainsFunc(g.events, func(o event) bool { return strings.Contains(o.text, "reprocess") }) {
			e.text, e.length = "do: reprocess, target: detector", 0
		}
	}
	return e
}

func byTime(a, b event) int { return a.at - b.at }

// writeEvents writes the events from an index on, in order of time.
func (g *generator) writeEvents(first int) {
	for _, e := range slices.SortedStableFunc(slices.Values(g.events[first:]), byTime) {
		length := fmt.Sprintf(" for: %ds,", e.length)
		if e.length == 0 || e.length == forGood {
			length = ""
		}
		fmt.Fprintf(&g.text, "  - {at: %ds,%s %s}\n", e.at, length, e.text)
	}
}

func (g *generator) expectations() string {
	// A node that restarts counts as absent for a moment more, until others have vouched for it.
	const margin = 5
	events := slices.SortedStableFunc(slices.Values(g.events), byTime)
	var excused []string
	excuse := func(from, to int) { excused = append(excused, fmt.Sprintf("[%ds, %ds]", from, to)) }
	costs := false
	for i, e := range events {
		if costs = costs || e.costs; e.halts {
			excuse(e.at, e.end()+margin)
		}
		for _, earlier := range events[:i] {
			if end := min(e.end(), earlier.end()) + margin; e.blocks && earlier.blocks && e.at < end {
				excuse(e.at, end)
				costs = true
			}
		}
	}
	text := "expect:\n  attempts_at_most: 2\n"
	if !costs {
		text += "  throttled: false\n  unsaved_at_most: 0%\n"
	}
	if len(excused) > 0 {
		text += fmt.Sprintf("  excused: [%s]\n", strings.Join(excused, ", "))
	}
	return text
}
