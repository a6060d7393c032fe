package load

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// BenchmarkTenfold has 2,400 streams and 60,000 slots, and loses a keeper and then half the workers.
func BenchmarkTenfold(b *testing.B) {
	for _, keepers := range sized([]int{1, 3, 6}, []int{3}) {
		b.Run(fmt.Sprint("keepers=", keepers), func(b *testing.B) {
			site := local.SiteShape{Stores: sized(16, 3), Keepers: keepers, Workers: sized(50, 2), Slots: 30}
			stage, period := newStage(b, sized(80, 4), sized(2400, 12), site), sized(time.Second, time.Second/10)
			r := &run{stage: stage, frames: 90, period: period, work: 10 * period}
			r.begin(sized(20, 2))
			phase := func(name string, until uint32) {
				time.Sleep(time.Until(r.closes(until)))
				r.report(name, keeper, "readout-ledger-0")
			}
			phase("filling", 20)
			phase("steady", 35)
			if keepers > 1 {
				check(b, r.Kill("ridgeway-keeper-1"))
			}
			phase("a keeper is lost, if the site has another", 50)
			for i := 0; i < len(r.preempt); i += 2 {
				r.preempt[i]()
			}
			phase("half the workers are lost", 70)
			phase("they stay away", r.frames)
			r.drain()
		})
	}
}

// drain waits for the last results, for as long as some come.
func (r *run) drain() {
	// The small case ends before the leases of its lost keeper and workers have run out.
	patience := sized(15*time.Second, time.Minute)
	r.awaitNone("frames have no result", patience, func() int { return r.report("draining", keeper) })
}

// awaitNone waits until a count is zero, and fails if it stops falling. A negative count means that it is not known.
func (r *run) awaitNone(what string, patience time.Duration, count func() int) {
	for least, fell := math.MaxInt, time.Now(); least > 0; {
		time.Sleep(sized(15*time.Second, time.Second))
		if left := count(); left >= 0 && left < least {
			least, fell = left, time.Now()
		} else if time.Since(fell) >= patience {
			r.Fatalf("%d %s", left, what)
		}
	}
}

// BenchmarkWholeRun takes a run's 8.64 M frames in twelve minutes, with Corbel away for a fifth of it.
func BenchmarkWholeRun(b *testing.B) {
	site := local.SiteShape{Stores: sized(16, 3), Keepers: sized(3, 1), Workers: sized(30, 2), Slots: 100}
	stage, frames := newStage(b, sized(80, 2), sized(240, 4), site), sized[uint32](runFrames, 600)
	r := &run{stage: stage, frames: frames, period: 20 * time.Millisecond, work: 100 * time.Millisecond}
	r.begin(1)
	const steps = 30
	for step := uint32(1); step <= steps; step++ {
		time.Sleep(time.Until(r.closes(r.frames / steps * step)))
		r.reportDebt()
		switch step {
		case steps / 5:
			r.removeCorbel()
		case steps * 2 / 5:
			r.restoreCorbel()
		}
	}
	r.drain()
	r.awaitNone("frames stay owed", 30*time.Second, r.reportDebt)
	began := time.Now()
	check(b, r.Kill(corbelKeeper))
	check(b, r.StartNode(corbelKeeper))
	check(b, r.WaitReady(b.Context(), corbelKeeper))
	fmt.Printf("a keeper is back in service after %.1f s\n", time.Since(began).Seconds())
}

const corbelKeeper = "corbel-keeper-0"

// owed is how many frames a keeper says that Corbel lacks, or -1 if it does not answer.
func (r *run) owed(keeper string) int {
	var run client.Run
	reader := r.newReader()
	defer reader.CloseIdleConnections()
	if r.get(reader, keeper, "1", "identity", into(&run)) != nil {
		return -1
	}
	return run.Owed[local.Corbel]
}

func (r *run) reportDebt() (owed int) {
	var size int64
	databases, _ := filepath.Glob(filepath.Join(r.Config.Node("readout-ledger-0").Dir, "*/member/snap/db"))
	for _, path := range databases {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	owed = r.owed(keeper)
	r.report(fmt.Sprintf("%d owed, ledger %d MB", owed, size/1e6), keeper, corbelKeeper, "readout-ledger-0")
	return owed
}

func (r *run) removeCorbel() {
	r.corbelAway.Store(true)
	var all sync.WaitGroup
	defer all.Wait()
	for _, n := range r.Config.Nodes {
		if n.Location == local.Corbel && n.Role == cluster.Store {
			all.Go(r.standIns[n].stop)
		} else if n.Location == local.Corbel && n.Role != cluster.Worker {
			check(r.B, r.Kill(n.Name))
		}
	}
}

// restoreCorbel starts its keepers from nothing, and times how soon they know what Ridgeway's do.
func (r *run) restoreCorbel() {
	began := time.Now()
	r.corbelAway.Store(false)
	for _, n := range r.Config.Nodes {
		if n.Location == local.Corbel && n.Role == cluster.Store {
			r.standIns[n].start(r.B, r.Config)
		} else if n.Location == local.Corbel && n.Role != cluster.Worker {
			check(r.B, r.StartNode(n.Name))
		}
	}
	// Both are moving, so they agree if they are within a hundredth.
	for here, there := -1, 1; here < 0 || max(here-there, there-here) > there/100; {
		time.Sleep(100 * time.Millisecond)
		here, there = r.owed(corbelKeeper), r.owed(keeper)
	}
	fmt.Printf("the sites agree that %d frames are owed after %.1f s\n", r.owed(corbelKeeper), time.Since(began).Seconds())
}
