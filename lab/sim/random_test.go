package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	played, sum := playSeeds(t, Random, 2000)
	if len(played) >= 40 && (sum.Taken < 30*len(played) || sum.Damages < len(played)/2 || sum.Refused == 0) {
		t.Error("too little happened to prove anything")
	}
}

func TestCommands(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Operated, 200)
	var commands, purged, failures, lies, recoveries int
	for _, o := range played {
		commands, purged, failures, lies = commands+o.Commands, purged+o.Purged, failures+o.Failures, lies+o.Lies
		recoveries += o.Recoveries
	}
	t.Logf("%d commands succeeded, deletions took %d copies, %d failures were committed, %d lies were told, and %d ledgers were recovered", commands, purged, failures, lies, recoveries)
	if len(played) >= 40 && (commands < 5*len(played) || min(purged, failures, lies) < len(played)/2 || recoveries == 0) {
		t.Error("too little happened to prove anything")
	}
}

// TestAnySchedule is for long searches, with -from and -seeds.
func TestAnySchedule(t *testing.T) {
	if *seeds == 0 {
		t.Skip("the other tests play each kind: use -seeds")
	}
	playSeeds(t, Any, *seeds)
}

// Bug 929. In this schedule a store at each site loses its disk, and they had the only copies of a pack.
func TestAPackOutlastsTheLossOfAStoreAtEachSite(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	play(t, Any(4200181))
}

func TestRestarts(t *testing.T) {
	t.Parallel()
	playSeeds(t, Restarts, 300)
}

func TestFailover(t *testing.T) {
	t.Parallel()
	played, _ := playSeeds(t, Failover, 100)
	onStandby := 0
	for _, o := range played {
		onStandby += o.OnStandby
	}
	t.Logf("standbys took %d frames", onStandby)
	if len(played) >= 40 && onStandby < 3*len(played) {
		t.Error("too little happened to prove anything")
	}
}

func TestBadDisks(t *testing.T) {
	t.Parallel()
	playSeeds(t, BadDisks, 100)
}

func TestLostLedgers(t *testing.T) {
	t.Parallel()
	playSeeds(t, LostLedger, 40)
}

// TestFullBuffersOnShortLinks aims at promise 6 where it is weakest: a buffer of a dozen large frames is full,
// and one link of 1.2 must drain it. Any sender then refuses a few frames late, so the measure is a plain
// sender in the same schedules. See journal/full-buffers.md.
func TestFullBuffersOnShortLinks(t *testing.T) {
	t.Parallel()
	contest(t, fullBuffers, 450)
}

// contest compares Butterfly's refusals with the plain sender's, over many schedules.
func contest(t *testing.T, draw func(seed uint64) Setup, count uint64) {
	played, _ := playSeeds(t, draw, count)
	var ours, plain Refusals
	for _, o := range played {
		ours = Refusals{ours.All + o.Ours.All, ours.Late + o.Ours.Late}
		plain = Refusals{plain.All + o.Plain.All, plain.Late + o.Plain.Late}
	}
	t.Logf("refused %+v; a plain sender, %+v", ours, plain)
	if len(played) <= sample {
		return // too few to compare
	}
	if ours.All > plain.All {
		t.Error("more frames are refused than by a plain sender")
	}
	if ours.Late > plain.Late {
		t.Error("more frames are refused late than by a plain sender")
	}
}

var connection = flag.Float64("connection", 80e6, "one connection's bytes a second in TestFullBuffersOnShortLinks; 0 draws each from 25 to 80 MB/s")

func fullBuffers(seed uint64) Setup {
	s := Random(seed)
	s.FrameSize, s.RealBytes, s.Link, s.Frames, s.Poll, s.Rival = 50e6, false, 1.2, 70, 200*time.Millisecond, true
	s.Connection = *connection
	s.Faults = append(s.Faults[:min(2, len(s.Faults))], Fault{At: 5 * time.Second, For: s.Buffer, Kind: Cut, Location: cluster.Readout})
	if kind := []Kind{Cut, Sag, ""}[seed%3]; kind != "" {
		s.Faults = append(s.Faults, Fault{At: 8 * time.Second, For: time.Minute, Kind: kind, To: 0.1, Location: Sites[0]})
	}
	return s
}

// TestOldBugs plays the schedules that once found a bug. They are kept whole, so that no change to Random
// can alter them. journal/simulation.md tells of each.
func TestOldBugs(t *testing.T) {
	t.Parallel()
	for _, path := range value(filepath.Glob("testdata/*.json")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var setup Setup
			file := json.NewDecoder(bytes.NewReader(value(os.ReadFile(path))))
			file.DisallowUnknownFields() // or renaming a field would quietly change the schedule
			must(file.Decode(&setup))
			play(t, setup)
		})
	}
}

func TestASeedDecidesEverything(t *testing.T) {
	t.Parallel()
	first, _ := playSeeds(t, BadDisks, 10)
	second, _ := playSeeds(t, BadDisks, 10)
	for i := range first {
		if first[i].Fingerprint != second[i].Fingerprint {
			t.Errorf("seed %d gave two histories", i)
		}
		if i > 0 && first[i].Fingerprint == first[i-1].Fingerprint {
			t.Errorf("seed %d gave the same history as the one before", i)
		}
	}
}
