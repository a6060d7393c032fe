package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// busyDisks is six of Halcyon's streams on stores that can write each frame once, with room to spare, but not twice.
func busyDisks(speed [2]float64, length time.Duration, faults ...Fault) Setup {
	s := Halcyon(2.5, length).Part(40)
	s.Seed, s.DiskSpeed, s.Faults = 1+*from, speed, faults
	s.Work, s.Settle, s.Poll = 2*time.Second, 15*time.Minute, 2*time.Second
	return s
}

// outages each leave a buffer of so many seconds about 60% full, if a site alone can hold 0.65 of the frames.
func outages(buffer time.Duration) map[string]Fault {
	return map[string]Fault{
		"a cut":         {At: 10 * time.Second, For: buffer * 2 / 3, Kind: Cut, Location: Sites[1]},
		"a sag":         {At: 10 * time.Second, For: buffer, Kind: Sag, Location: Sites[1], To: 0.16},
		"a readout cut": {At: 10 * time.Second, For: buffer / 2, Kind: Cut, Location: cluster.Readout},
	}
}

// expectRecovery demands that no frame is refused, that no work is thrown away, and that falling behind makes few frames dearer.
func expectRecovery(t *testing.T, s Setup, writes float64) {
	t.Helper()
	f := play(t, s).Figures
	t.Logf("the fullest buffer %.0f%%, %d results from %d attempts, %.2f writes a byte, caught up in %s", 100*f.PeakFill, f.Results, f.Attempts, f.WritesPerByte, f.CatchUp)
	if f.Refused > 0 || f.Attempts > f.Results*21/20 || f.WritesPerByte > writes {
		t.Errorf("%d frames were refused, %d results took %d attempts, and a byte took %.2f writes", f.Refused, f.Results, f.Attempts, f.WritesPerByte)
	}
}

// Late frames got extra copies, which made the next frames later still, until the buffers were full.
func TestBusyDisks(t *testing.T) {
	needs(t, full, "minutes of CPU: use -full")
	t.Parallel()
	t.Run("control", func(t *testing.T) {
		t.Parallel()
		expectRecovery(t, busyDisks([2]float64{1.4, 1.4}, 2*time.Minute), 2.3)
	})
	t.Run("after a cut", func(t *testing.T) {
		t.Parallel()
		expectRecovery(t, busyDisks([2]float64{1.4, 1.4}, 8*time.Minute, outages(90 * time.Second)["a cut"]), 2.6)
	})
}

// The same with small frames and buffers, which takes seconds.
func TestAnOutageOnBusyDisksPasses(t *testing.T) {
	t.Parallel()
	for name, outage := range outages(15 * time.Second) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := busyDisks([2]float64{1.5, 1.5}, 80*time.Second, outage)
			s.FrameSize, s.Buffer, s.Deadline = 2e6, 15*time.Second, 30*time.Second
			expectRecovery(t, s, 2.5)
		})
	}
}

// One store of each site can write half of its share, and the others have time to spare. Its disk's queue is short, so no write is slow.
func TestAWeakStoreLeavesNewFramesToOthers(t *testing.T) {
	t.Parallel()
	s := Halcyon(2.5, 30*time.Second).Part(10)
	s.Seed, s.Stores, s.DiskSpeed, s.WeakStore = 1+*from, 3, [2]float64{5, 5}, 0.1
	s.FrameSize, s.Buffer, s.Work, s.Settle, s.Poll = 1e6, 12*time.Second, 2*time.Second, 5*time.Minute, 2*time.Second
	f := play(t, s).Figures
	t.Logf("the fullest buffer %.0f%%, the worst transit %s, %d frames held at once", 100*f.PeakFill, f.Links.WorstTransit, f.PeakHeld)
	if f.Links.WorstTransit > 20*time.Second {
		t.Error("frames wait for the weak store")
	}
}

func TestBusyDisksSweep(t *testing.T) {
	needs(t, long, "it takes an hour of CPU: use -long")
	for _, size := range []int64{2e6, 50e6} {
		for _, speed := range [][2]float64{{1.2, 1.2}, {1.4, 1.4}, {1.6, 1.6}, {2.2, 2.2}, {2.2, 1.2}, {1.2, 2.2}, {2, 0.7}} {
			for name, outage := range outages(90 * time.Second) {
				t.Run(fmt.Sprintf("%d B, %v, %s", size, speed, name), func(t *testing.T) {
					t.Parallel()
					s := busyDisks(speed, 5*time.Minute, outage)
					s.FrameSize = size
					expectRecovery(t, s, 3.2)
				})
			}
		}
	}
}

// With every store slow, none would take an output's second copy, and the frames were processed again and again.
func TestOutputsWaitForStoresThatAreAllSlow(t *testing.T) {
	t.Parallel()
	s := busyDisks([2]float64{}, 40*time.Second, Fault{At: 5 * time.Second, For: 2 * time.Minute, Kind: SlowDisk, Location: Sites[0], Role: cluster.Store},
		Fault{At: 5 * time.Second, For: 2 * time.Minute, Kind: SlowDisk, Location: Sites[1], Role: cluster.Store})
	s.FrameSize = 1e6
	f := play(t, s).Figures
	t.Logf("%d results from %d attempts, the last after %s", f.Results, f.Attempts, f.WorstWait)
	if f.Refused > 0 || f.Attempts > f.Results*21/20 || f.WorstWait > time.Minute {
		t.Error("frames were refused, work was thrown away, or a result waited for the disks to be quick again")
	}
}

// No fault at all, and connections of 3 MB/s. The control has the same bytes in frames of 10 MB.
func TestSlowConnections(t *testing.T) {
	needs(t, full, "minutes of CPU: use -full")
	t.Parallel()
	for name, cut := range map[string]int{"control": 5, "frames of 50 MB": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Halcyon(1.5, 150*time.Second).Part(20)
			s.Connection, s.Work, s.Settle = 3e6, 2*time.Second, 5*time.Minute
			if s.Streams, s.FrameSize = s.Streams*cut, s.FrameSize/int64(cut); cut > 1 {
				s.Frames = 40 // by then the other case has 30 s in its buffers
			}
			o := play(t, s)
			t.Logf("the fullest buffer %.0f%%, median transit %s", 100*o.PeakFill, o.Links.MedianTransit)
			if o.Links.MedianTransit > 5*time.Second {
				t.Error("the links have room for every frame, and frames wait for them")
			}
		})
	}
}

// Bug 304: behind a link with a fifth to spare, some seeds of these schedules refused a frame late.
func TestFullBuffersAtTheEdge(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	for _, path := range value(filepath.Glob("testdata/open/*.json")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var s Setup
			must(json.Unmarshal(value(os.ReadFile(path)), &s))
			for range 40 {
				timing := s
				t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
					t.Parallel()
					play(t, timing)
				})
				s.Seed++
			}
		})
	}
}

// Two streams had only two of a site's four stores for their homes, and their pinned frames' extra copies took the rest of the disks' time.
func TestFewStreamsOnBusyDisks(t *testing.T) {
	t.Parallel()
	s := BadDisks(30)
	s.DiskSpeed = [2]float64{1.3, 1.3}
	play(t, s)
}

func TestSlowDisks(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	t.Run("seed", func(t *testing.T) {
		for i := range cmp.Or(*seeds, 30) {
			t.Run(fmt.Sprint(*from+i), func(t *testing.T) {
				t.Parallel()
				play(t, SlowDisks(*from+i))
			})
		}
	})
}

// Bug 301: a frame needs two writes of two seconds, so room came too late for the frames that waited.
func TestAFullBufferOnBusyDisks(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	s := BadDisks(19)
	s.DiskSpeed = [2]float64{2, 2}
	for range 20 {
		if o := play(t, s); o.Refused > 25 {
			t.Fatalf("seed %d: %d of %d frames are refused", s.Seed, o.Refused, s.Frames)
		}
		s.Seed++
	}
}

// Bug 301: the refusals went on for as long as the detector did, two minutes after the outage.
func TestTheRefusalsOfAFullBufferOnBusyDisksEnd(t *testing.T) {
	needs(t, full, "it is long: use -full")
	t.Parallel()
	s := BadDisks(19)
	s.DiskSpeed, s.Frames, s.RealBytes = [2]float64{2, 2}, 180, false
	play(t, s)
}

// slowDrainOfBug1637 is for how long that bug may have a buffer refuse frames while the sites could take them.
const slowDrainOfBug1637 = 30 * time.Second

// Bug 1637. These are other timings of one of TestSlowDisks' schedules, and about one in twelve fails.
func TestNeedlessCopiesFillABufferOnCrawlingDisks(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	refusing := excuseAtMost(t, 12)
	for i := range uint64(48) {
		s := SlowDisks(24)
		s.Seed, s.SlowDrain = s.Seed+1000*(i+1), slowDrainOfBug1637
		t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
			t.Parallel()
			if o := play(t, s); o.LateRefusal > 0 {
				refusing.Add(1)
				t.Skipf("expected to fail: of %d refusals, one came when the sites could take frames for %s; "+
					"see journal/bugs/bug-1634-waste-on-crawling-disks.md", o.Refused, o.LateRefusal)
			}
		})
	}
}

// Bug 6581. The uplink has no limit here, so sending frames once only gives the disks extra copies to write.
func TestCrawlingDisksAreNotTakenForAShortUplink(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	const timings = 8
	extras := 0
	for i := range uint64(timings) {
		s := SlowDisks(24)
		s.Seed, s.SlowDrain = s.Seed+1000*(i+1), slowDrainOfBug1637
		extras += play(t, s).Extras
	}
	if extras > 15*timings {
		t.Errorf("%d extra copies in %d plays", extras, timings)
	}
}
