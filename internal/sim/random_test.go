package sim

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seed  = flag.Int64("seed", -1, "replay this seed alone, with its trace")
	from  = flag.Uint64("from", 0, "the first seed")
	seeds = flag.Uint64("seeds", 0, "how many seeds to play, in place of the usual number")
)

func TestRandomFaults(t *testing.T) {
	played := playSeeds(t, Random, 2000)
	var frames, refused, damages int
	for _, f := range played {
		frames, refused, damages = frames+f.Taken, refused+f.Refused, damages+f.Damages
	}
	if len(played) >= 40 && (frames < 30*len(played) || damages < len(played)/2 || refused == 0) {
		t.Error("too little happened to prove anything")
	}
}

func TestRestarts(t *testing.T) { playSeeds(t, Restarts, 300) }

func playSeeds(t *testing.T, draw func(seed uint64) Setup, count uint64) []Figures {
	if *seed >= 0 {
		setup := draw(uint64(*seed))
		setup.Trace = os.Stdout
		return []Figures{play(t, setup)}
	}
	if *seeds > 0 {
		count = *seeds
	} else if testing.Short() || raceDetector {
		count = 40
	}

	var next atomic.Uint64
	played := make([]Figures, count)
	var players sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				played[i] = play(t, draw(*from+i))
			}
		})
	}
	players.Wait()

	var frames, refused, damages, slowest int
	for i, f := range played {
		frames, refused, damages = frames+f.Taken, refused+f.Refused, damages+f.Damages
		if f.Recovery > played[slowest].Recovery {
			slowest = i
		}
	}
	t.Logf("%d schedules: %d frames taken, %d refused, %d faults that destroyed copies; the slowest recovery took %s, with seed %d",
		count, frames, refused, damages, played[slowest].Recovery, *from+uint64(slowest))
	return played
}

// TestOldBugs replays the seeds that found a bug. journal/simulation.md tells of each.
func TestOldBugs(t *testing.T) {
	for _, seed := range []uint64{21, 516, 710, 1259, 4220, 4419, 5057, 5505, 20814} {
		play(t, Random(seed))
	}
}

func play(t *testing.T, setup Setup) Figures {
	test := "TestRandomFaults"
	if setup.strays > 0 {
		test = "TestRestarts"
	}
	replay := fmt.Sprintf("go test ./internal/sim -run %s -v -seed %d", test, setup.Seed)
	defer func() {
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\nreplay: %s", cause, replay))
		}
	}()
	figures, violation := Run(setup)
	if violation != nil {
		t.Errorf("seed %d: %v\n%s\nreplay: %s", setup.Seed, violation, describe(setup), replay)
	}
	return figures
}

func describe(setup Setup) string {
	lines := []string{""}
	for _, f := range setup.Faults {
		lines = append(lines, f.String())
	}
	setup.Faults, setup.Trace = nil, nil
	return fmt.Sprintf("%+v", setup) + strings.Join(lines, "\n  ")
}

func TestASeedDecidesEverything(t *testing.T) {
	var last []byte
	for seed := range uint64(10) {
		var traces [2]bytes.Buffer
		for i := range traces {
			setup := Random(seed)
			setup.Trace = &traces[i]
			Run(setup)
		}
		if !bytes.Equal(traces[0].Bytes(), traces[1].Bytes()) {
			t.Errorf("seed %d gave two traces", seed)
		}
		if bytes.Equal(traces[0].Bytes(), last) {
			t.Errorf("seed %d gave the same trace as the one before", seed)
		}
		last = traces[0].Bytes()
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name    string
		bug     bug
		promise int
		seed    uint64 // where to begin looking: the first that caught it
	}{
		{"a store acknowledges before it syncs", ackBeforeSync, 1, 14},
		{"a buffer lets go of a pinned frame that is only held", releasePins, 2, 0},
		{"a buffer believes a store's earlier life", trustOldBoot, 2, 137},
		{"a catalog ends at its first gap", hideGap, 3, 0},
		{"a keeper shows its own result before the ledger has spoken", commitAlone, 4, 9},
		{"a refusal leaves no record", refuseSilently, 5, 19},
		{"no frame is ever held", noExtraCopies, 6, 15},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := c.seed; seed < 2000; seed++ {
				setup := Random(seed)
				setup.bug = c.bug
				if _, violation := Run(setup); violation != nil && violation.Promise == c.promise {
					t.Logf("seed %d: %v", seed, violation)
					return
				}
			}
			t.Errorf("no seed broke promise %d", c.promise)
		})
	}
}
