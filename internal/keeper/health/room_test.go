package health

import (
	"math"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

const hour = 3600

// A filling is Corbel's stores, in seconds' worth of frames. They take outputs for 19 hours.
type filling struct {
	*world
	used, pace int64
	archives   []client.ArchiveStatus
}

func newFilling(t *testing.T, used int64) *filling {
	f := &filling{world: newWorld(t), used: used, pace: 1}
	f.alter = func(s *Sample) {
		f.used += f.pace
		s.Status.Nodes[1].UsedBytes, s.Status.Nodes[1].CapacityBytes = f.used*frameSize, 20*hour*frameSize
		s.Status.Archives = f.archives
	}
	f.pass(20)
	return f
}

func (f *filling) lasts(seconds, within float64) {
	f.t.Helper()
	if got := f.health.Sites[1].RoomSeconds; math.Abs(got/seconds-1) > within {
		f.t.Errorf("the room is to last %.0f s, not %.0f", got, seconds)
	}
}

func TestASiteIsWarnedHoursBeforeItIsFull(t *testing.T) {
	f := newFilling(t, 10*hour-100)
	f.troubles()
	f.says("Corbel has room for about 9")
	f.pass(100)
	f.troubles("warning: Corbel's stores are filling up")
	f.says("Corbel has no archive")
	f.lasts(9*hour, 0.01)

	f.pass(hour)
	f.pace = 0 // between two runs
	f.pass(300)
	f.lasts(8*hour, 0.15)
}

func TestTheForecastCountsOnEvictionAndNamesAStuckArchive(t *testing.T) {
	f := newFilling(t, 17*hour)
	f.used -= hour
	f.archives = []client.ArchiveStatus{{Site: "corbel", EvictableBytes: 14 * hour * frameSize}}
	f.pass(100)
	f.troubles()
	f.lasts(17*hour, 0.02)

	f.archives[0].Problem = "the archive answers 507"
	f.pass(1)
	f.troubles("warning: Corbel's archiving is stuck")
	f.archives[0].EvictableBytes = 0
	f.pass(1)
	f.troubles("warning: Corbel's stores are filling up")
	f.says("the archive answers 507")
	f.lasts(3*hour, 0.02)
	if v := f.health.Verdicts[4]; !strings.HasSuffix(v.Runbook, "#archivestuck") {
		t.Errorf("the advice is %q", v.Action)
	}
}

func TestAStoreThatComesBackIsNoGrowth(t *testing.T) {
	f := newFilling(t, 0)
	f.pass(300)
	f.corbelPace = 0
	f.pass(2)
	f.corbelPace, f.used = 3, 9*hour
	f.pass(2)
	f.lasts(10*hour, 0.02)
}

// Bug 5015.
func TestRepayingADebtIsNoGrowth(t *testing.T) {
	f := newFilling(t, 0)
	f.pass(100)
	f.corbelPace, f.pace = 0, 0
	f.pass(600)
	f.corbelPace, f.pace = 3, 3
	f.pass(300)
	f.lasts(19*hour-1020, 0.02)
}
