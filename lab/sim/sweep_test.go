package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

var sweepPoint = flag.String("point", "", "the play of TestSweepPoint, such as story=dark,stores=16,disk=1.8")

// A point is the settings of one play, such as "story=dark+dead,stores=16,disk=1.8".
type point string

func (p point) text(name string) string {
	for pair := range strings.SplitSeq(string(p), ",") {
		if text, ok := strings.CutPrefix(pair, name+"="); ok {
			return text
		}
	}
	return ""
}

func (p point) number(name string, usual float64) float64 {
	if p.text(name) == "" {
		return usual
	}
	return value(strconv.ParseFloat(p.text(name), 64))
}

func (p point) seconds(name string, usual float64) time.Duration {
	return time.Duration(p.number(name, usual)) * time.Second
}

// setup has Halcyon's ratios: three streams a buffer, buffers of 90 s, frames of 50 MB, and workers at each site for
// 1.25 times all the work.
func (p point) setup() Setup {
	const begins = 20 * time.Second
	outage, disk := p.seconds("outage", 240), p.number("disk", 10)
	s := Halcyon(p.number("link", 1.5), begins+outage+p.seconds("after", 150))
	s.Seed, s.Streams, s.Stores = uint64(p.number("seed", 1)), int(p.number("streams", 12)), int(p.number("stores", 4))
	s.Buffers, s.Workers = int(
		p.number("buffers", float64(s.Streams/3)),
	), int(
		p.number("workers", float64(s.Streams/2)),
	)
	s.Skew, s.FrameSize, s.Buffer = p.number("skew", 0), int64(p.number("size", 50e6)), p.seconds("buffer", 90)
	s.DiskSpeed, s.PacedReads, s.MachineSpeed = [2]float64{disk, disk}, p.text("reads") != "", p.number("machine", 0)
	s.Stops, s.SlowDrain, s.Poll, s.RecoversIn = true, time.Hour, 5*time.Second, p.seconds("recovers", 0)
	s.Uplink, s.Hold = p.number("uplink", 0), cluster.Hold(p.text("hold"))
	s.Keepers, s.Slots = int(p.number("keepers", 1)), int(p.number("slots", 25))
	s.Frames, s.Learning, s.Drops = uint32(
		p.number("frames", float64(s.Frames)),
	), p.text(
		"learning",
	) != "", p.text(
		"drops",
	) != ""
	s.Standby, s.Connection = p.text("standby") != "", p.number("connection", 0)
	s.Uneven = Uneven{
		SlowStores: int(
			p.number("slowstores", 0),
		),
		SlowTo:     p.number("slowto", 0.25),
		SlowDisks:  p.text("slowdisks") != "",
		Uplink:     p.number("bufferlink", 0),
		Nearby:     p.number("nearby", 0),
		Noise:      p.number("noise", 0),
		Stall:      time.Duration(p.number("stall", 0) * float64(time.Second)),
		StallEvery: p.seconds("stallevery", 60),
	}
	for short := range strings.FieldsFuncSeq(p.text("short"), func(r rune) bool { return r == '+' }) {
		s.Uneven.ShortUplinks = append(s.Uneven.ShortUplinks, value(strconv.ParseFloat(short, 64)))
	}
	for story := range strings.SplitSeq(p.text("story"), "+") {
		s.addStory(story, begins, outage)
	}
	return s
}

func (s *Setup) addStory(story string, at, lasts time.Duration) {
	add := func(f Fault) {
		f.At, f.For = at, lasts
		s.Faults = append(s.Faults, f)
	}
	switch story {
	case "":
	case "sags":
		add(Fault{Kind: Sag, Location: Sites[0], To: 0.4})
		add(Fault{Kind: Sag, Location: Sites[1], To: 0.4})
	case "sag":
		add(Fault{Kind: Sag, Location: Sites[1], To: 0.4})
	case "readout":
		add(Fault{Kind: Cut, Location: cluster.Readout})
	case "dark":
		add(Fault{Kind: Cut, Location: Sites[1]})
	case "turns": // the second site goes before the first has been repaid
		add(Fault{Kind: Cut, Location: Sites[0]})
		s.addStory("dark", at+lasts+35*time.Second, lasts*5/6)
	case "dead":
		add(Fault{Kind: PowerLoss, Location: Sites[0], Role: cluster.Store, Index: []int{1}})
	case "wiped":
		s.Faults = append(s.Faults, wipeStores(at+lasts/2, 5*time.Second, 1))
	case "slow":
		s.WeakStore = 0.25
	case "slow-worker":
		add(Fault{Kind: SlowLink, Role: cluster.Worker, Index: []int{0}, To: 0.25})
	case "preempted":
		f := Fault{Kind: Preempt, Role: cluster.Worker}
		for i := range s.Workers * 3 / 10 {
			f.Index = append(f.Index, i)
		}
		add(f)
	case "testbed": // scenarios/testbed/true-rate-24.yaml, with buffer=15 and outage=53
		s.addStory("sag", 10*time.Second, 18*time.Second)
		s.addStory("preempted", 38*time.Second, 12*time.Second)
		s.addStory("dark", 55*time.Second, 18*time.Second)
	default:
		log.Panicf("there is no story %q", story)
	}
}

// TestSweepPoint prints one play's figures as a line of JSON.
func TestSweepPoint(t *testing.T) {
	if *sweepPoint == "" {
		t.Skip("use -point")
	}
	fmt.Printf("%s\n", value(json.Marshal(play(t, point(*sweepPoint).setup()))))
}

// The stores have enough for usual running, but not for an extra copy of every frame.
func TestNoOverloadOutlastsItsCause(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	for name, p := range map[string]point{
		"the testbed":              "story=testbed,buffer=15,outage=53,machine=2.75,recovers=30,after=65",
		"a dark site":              "story=dark,outage=40,machine=2.25,recovers=30,after=65",
		"hot streams":              "story=dark,skew=1,outage=20,machine=1.8,recovers=15,after=50",
		"a cut readout":            "story=readout,outage=40,machine=2,recovers=30,after=65",
		"reads that slow the disk": "story=dark,outage=40,disk=2.25,reads=paced,recovers=30,after=65",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if o := play(t, p.setup()); o.Refused > 0 {
				t.Errorf("%d frames are refused", o.Refused)
			}
		})
	}
}

// Bug 1440. The readout can send each frame once but not twice, and both sites' disks are busy but not full.
func TestAShortUplinkIsSparedThoughBothSitesAreBusy(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	s := point("streams=6,stores=3,uplink=1.3,disk=1.45,buffer=15,outage=0,after=70").setup()
	if o := play(t, s); o.Taken != s.Streams*int(s.Frames) {
		t.Errorf("only %d frames were taken, and a buffer was %.0f%% full", o.Taken, 100*o.PeakFill)
	}
}
