package scenario

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/sizing"
)

// A Kind is what a fault does.
type Kind string

// The faults of links, of processes, of disks, of workers and of the detector.
const (
	Sag     Kind = "sag"
	Lossy   Kind = "lossy"
	Cut     Kind = "cut"
	Reroute Kind = "reroute"

	Kill      Kind = "kill"
	Pause     Kind = "pause"
	SkewClock Kind = "skew_clock"
	SlowCPU   Kind = "slow_cpu"
	SlowLink  Kind = "slow_link"

	PowerLoss Kind = "power_loss"
	Wipe      Kind = "wipe"
	Rollback  Kind = "rollback"
	Corrupt   Kind = "corrupt"
	FillDisk  Kind = "fill_disk"
	SlowDisk  Kind = "slow_disk"
	FailDisk  Kind = "fail_disk"
	HangDisk  Kind = "hang_disk"

	Preempt   Kind = "preempt"
	Grow      Kind = "grow"
	BlackHole Kind = "black_hole"

	Burst     Kind = "burst"
	Skip      Kind = "skip"
	Poison    Kind = "poison"
	Reprocess Kind = "reprocess"
)

// Two targets are no location, and one role stands for two.
const (
	Leader   = sizing.Leader
	Detector = sizing.Detector

	// Control is every process that is not a buffer, a store or a worker.
	Control cluster.Role = "control"
)

// WindDown is how long after a hung disk recovers a process that had given up
// on it may take to end. It cannot end while one of its writes is waiting.
const WindDown = 5 * time.Second

// A Target is a location, or one role in it, or the Leader or the Detector.
type Target struct {
	Location string
	Role     cluster.Role // empty for the whole location
}

func (t Target) String() string {
	if t.Role == "" {
		return t.Location
	}
	return t.Location + "/" + string(t.Role)
}

// Covers reports whether a node with this location and role is part of the
// target. Who leads is known only while a cluster runs, so Leader covers none.
func (t Target) Covers(location string, role cluster.Role) bool {
	control := role == cluster.Keeper || role == cluster.Ledger
	return t.Location == location && (t.Role == "" || t.Role == role || t.Role == Control && control)
}

// A Fault is one thing that goes wrong, once.
type Fault struct {
	Line int    // in the file
	Seed uint64 // of this fault's random choices; each repeat has its own

	At      time.Duration
	For     time.Duration // 0: it stays
	Do      Kind
	Targets []Target
	Count   int     // 0 if not given
	Share   float64 // 0 if not given
	Disks   int     // of each machine; 0 for all

	To     float64       // sag, lossy: a share. slow_disk, slow_link: bytes a second. slow_cpu: cores
	Delay  time.Duration // reroute's `to`, one way
	From   []Target      // cut: the other side; everyone else if empty
	OneWay bool          // cut
	Age    time.Duration // rollback
	Notice time.Duration // preempt
	Offset time.Duration // skew_clock's `by`
	Factor float64       // burst's `by`
}

// Is reports whether the fault is of one of the kinds.
func (f Fault) Is(kinds ...Kind) bool { return slices.Contains(kinds, f.Do) }

// OfDetector reports whether the fault changes the load, and leaves the cluster alone.
func (f Fault) OfDetector() bool { return f.Is(Burst, Skip, Poison, Reprocess) }

// Rand is the source of the fault's random choices, from its beginning.
func (f Fault) Rand() *rand.Rand { return rand.New(rand.NewPCG(f.Seed, uint64(f.At))) }

// Drawn is how many of n candidates the fault strikes. A share rounds to the
// nearest, but never to none.
func (f Fault) Drawn(n int) int {
	switch {
	case f.Count > 0:
		return min(f.Count, n)
	case f.Share > 0:
		return min(max(int(math.Round(f.Share*float64(n))), 1), n)
	}
	return n
}

// Draw picks the candidates that the fault strikes, and keeps their order.
func Draw[T any](f Fault, candidates []T) []T {
	picks := f.Rand().Perm(len(candidates))[:f.Drawn(len(candidates))]
	slices.Sort(picks)
	drawn := make([]T, len(picks))
	for i, pick := range picks {
		drawn[i] = candidates[pick]
	}
	return drawn
}

// DrawDisks picks which of a machine's disks the fault strikes, afresh for each machine.
func (f Fault) DrawDisks(machine string, disks int) []int {
	all := make([]int, disks)
	for i := range all {
		all[i] = i
	}
	return Draw(Fault{Seed: f.Seed ^ uint64(crc32.ChecksumIEEE([]byte(machine))), Count: f.Disks}, all)
}

func (f Fault) String() string {
	names := make([]string, len(f.Targets))
	for i, t := range f.Targets {
		names[i] = t.String()
	}
	text := fmt.Sprintf("%s %s", f.Do, strings.Join(names, ", "))
	if f.Disks > 0 {
		text += fmt.Sprintf(" (disks: %d)", f.Disks)
	}
	return text
}

// maxRepeats bounds what one line of a file can expand to.
const maxRepeats = 10_000

// readFaults expands the repeats, and sorts by time. Faults at one instant keep the file's order.
func (s *Scenario) readFaults(list strictyaml.Value) {
	seeds := rand.New(rand.NewPCG(uint64(s.Seed), 0xfa017))
	for _, item := range list.Items() {
		m := item.Mapping()
		f := s.readFault(m)
		every := m.Optional("every").Duration(0, time.Millisecond)
		until := f.At
		if every > 0 {
			until = m.Optional("until").Duration(max(s.Duration, f.At), f.At)
			item.Require((until-f.At)/every < maxRepeats, "repeats more than %d times", maxRepeats)
		}
		m.Close()
		for ; f.At <= until && item.OK(); f.At += max(every, 1) {
			f.Seed = seeds.Uint64()
			s.Faults = append(s.Faults, f)
		}
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

// readFault takes only the keys that mean something to the fault's kind, so
// that any other is reported as unknown.
func (s *Scenario) readFault(m strictyaml.Mapping) Fault {
	do, target := m.Required("do"), m.Required("target")
	f := Fault{
		Line:    m.Line(),
		At:      m.Required("at").Duration(0, 0),
		For:     m.Optional("for").Duration(0, time.Millisecond),
		Do:      Kind(do.Text()),
		Targets: s.readTargets(target),
		Count:   m.Optional("count").Integer(0, 1),
		Share:   m.Optional("share").Share(0),
	}
	m.Require(f.Count == 0 || f.Share == 0, "give count or share, not both")
	m.Require(f.Share > 0 || m.Optional("share").Absent(), "a share of 0%% draws nothing")
	aims := func(what string, ok func(Target) bool) {
		for _, t := range f.Targets {
			target.Require(ok(t), "%s takes %s, not %s", f.Do, what, t)
		}
	}
	location := func(t Target) bool { return t.Role == "" && t.Location != Leader && t.Location != Detector }
	processes := func(t Target) bool { return t.Location != Detector }

	switch f.Do {
	case Sag, Lossy:
		aims("a location", location)
		f.To = m.Required("to").Share(0)
	case Reroute:
		aims("a location", location)
		f.Delay = m.Required("to").Duration(0, 0)
	case Cut:
		f.From = s.readTargets(m.Optional("from"))
		f.OneWay = m.Optional("one_way").Boolean()
	case Kill, Pause, PowerLoss, Wipe, Corrupt, FillDisk, FailDisk, HangDisk:
	case Rollback:
		f.Age = m.Required("age").Duration(0, time.Millisecond)
	case SlowDisk, SlowLink:
		f.To = m.Required("to").Rate()
	case SlowCPU:
		f.To = m.Required("to").Number(1, 0.01, 1e4) // the kernel hands out no less than 1 ms in a period
	case SkewClock:
		f.Offset = m.Required("by").Duration(0, -strictyaml.MaxDuration)
	case Preempt, BlackHole:
		aims("a site's workers", func(t Target) bool { return t.Role == cluster.Worker || location(t) && t.Location != cluster.Readout })
		if f.Do == Preempt {
			f.Notice = m.Optional("notice").Duration(0, 0)
		}
	case Grow:
		aims("SITE/worker", func(t Target) bool { return t.Role == cluster.Worker })
		m.Required("count")
	case Burst, Skip, Poison, Reprocess:
		aims("the detector", func(t Target) bool { return !processes(t) })
		if f.Do == Burst {
			f.Factor = m.Required("by").Number(1, 0.001, 1000)
		}
		return f
	default:
		do.Require(false, "%.40q is not a fault", f.Do)
	}
	if f.Is(Wipe, FillDisk, SlowDisk, FailDisk, HangDisk) {
		f.Disks = m.Optional("disks").Integer(0, 1)
	}
	aims("processes", processes)
	return f
}

func (s *Scenario) readTargets(v strictyaml.Value) []Target {
	var targets []Target
	for _, item := range v.ItemsOrOne() {
		location, role, _ := strings.Cut(item.Text(), "/")
		t := Target{location, cluster.Role(role)}
		var roles []cluster.Role
		switch location {
		case Leader, Detector:
			roles = []cluster.Role{""}
		case cluster.Readout:
			roles = []cluster.Role{"", cluster.Buffer, Control}
		case s.Sites[0].Name, s.Sites[1].Name:
			roles = []cluster.Role{"", cluster.Store, cluster.Worker, Control}
		}
		item.Require(slices.Contains(roles, t.Role), "there is no target %.80q", t)
		targets = append(targets, t)
	}
	v.Require(v.Absent() || len(targets) > 0, "names nothing")
	return targets
}
