package keeper

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
)

// TestNoStreamIsLeftToAKeeperThatAnswersNoCensus is expected to fail: see journal/bug-831-keepers-that-are-apart.md.
// Keeper b greets a, and cannot reach the buffer.
func TestNoStreamIsLeftToAKeeperThatAnswersNoCensus(t *testing.T) {
	streams := []string{"s0", "s1", "s2", "s3"}
	leftToB := func(answers ...farm) []string {
		a := keeperWithFile("a", []string{"a", "b"}, streams)
		for range 20 {
			census := append(slices.Clone(answers), farm{Keeper: "a", Division: a.division})
			a.compareDivisions(census)
			a.compareMisses(census)
			time.Sleep(choreEvery)
		}
		return slices.DeleteFunc(slices.Clone(streams), func(s string) bool { return a.mine(frame.Series{Run: 1, Stream: s}) })
	}
	var heard, unheard []string
	synctest.Test(t, func(*testing.T) {
		heard = leftToB(farm{Keeper: "b", Division: keeperWithFile("b", []string{"a", "b"}, streams).division, Misses: []string{"buffer"}})
		unheard = leftToB()
	})
	if len(heard) > 0 {
		t.Fatalf("%v are left to a keeper that says what it misses", heard)
	}
	if len(unheard) > 0 {
		t.Skipf("expected to fail: %v are left to a keeper of whose reach nothing is known", unheard)
	}
}

// TestARestartedKeeperRaisesTheAlarmForALongThrottling is expected to fail: see journal/bug-845-restarted-keeper-forgets-alarms.md.
// The buffer has refused a frame a second, until the keeper's start.
func TestARestartedKeeperRaisesTheAlarmForALongThrottling(t *testing.T) {
	alarms := func(refused uint32) (alarmed bool) {
		synctest.Test(t, func(*testing.T) {
			buffer, k := inventory.New(), keeperWithFile("a", []string{"a", "b"}, []string{"s"})
			for n := range refused {
				time.Sleep(time.Second)
				record := inventory.Record{Losses: inventory.Losses(frame.SetOf(n), inventory.Throttled, clock.Now())}
				buffer.Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: frame.Series{Run: 1, Stream: "s"}, Record: record}}})
			}
			update := buffer.Since(0)
			update.Boot = 1
			k.view.Hear(time.Now(), k.view.Sources()[0], update)
			runs := []client.Run{{Run: 1, Known: int(refused), Lost: int(refused)}}
			config := cluster.Defaults()
			config.Sites = k.Config.Sites
			status := client.Status{Runs: runs}
			for _, site := range config.Sites {
				status.Nodes = append(status.Nodes, client.NodeStatus{Name: site + "-store", Location: site, Role: string(cluster.Store), Up: true})
			}
			judged := health.New(config).Observe(time.Now(), health.Sample{Status: status, Runs: runs, LossAges: k.lossAges(runs)})
			alarmed = slices.ContainsFunc(judged.Verdicts, func(v client.Verdict) bool { return v.Headline == "Frames have just been lost" })
		})
		return alarmed
	}
	if !alarms(30) {
		t.Fatal("there is no alarm after half a minute of throttling")
	}
	if !alarms(90) {
		t.Skip("expected to fail: there is no alarm after a minute and a half of throttling")
	}
}
