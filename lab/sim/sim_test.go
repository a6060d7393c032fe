package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

var (
	// -full finds rarer faults, and -long plays the failures at their true size; how many more each finds was not measured. They are off because
	// they take about thirteen minutes of 32 cores, and hours. Turn on -full before a change to a role lands, and -long after a change to the link. See
	// journal/real-roles.md.
	full  = flag.Bool("full", false, "play all that CI does, and not only a sample")
	long  = flag.Bool("long", false, "also play what takes hours")
	seeds = flag.Uint64("seeds", 0, "how many seeds to play, in place of the usual number")
	from  = flag.Uint64("from", 0, "the first seed")
	// -log shows why a seed fails; there is no gain to measure. It is off because it prints very much. Turn it on for one seed. No journal entry
	// is about it.
	trace = flag.Bool("log", false, "print the nodes' logs, and all that happens to copies and machines")
	save  = flag.String("save", "", "write the setup that is played to this file, for TestOldBugs")

	keep    = flag.String("keep", "", "only build the simulator's programs, and leave them in this directory")
	players = flag.String("players", "", "use the programs that -keep left in this directory, and build nothing")
)

var simulator *Simulator

func TestMain(m *testing.M) {
	flag.Parse()
	dir, err := os.MkdirTemp("", "butterfly-sim")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	simulator = New(dir)
	if *keep != "" {
		must(simulator.Keep(*keep))
		return
	}
	if *players != "" {
		simulator = Prebuilt(value(filepath.Abs(*players)))
	}
	m.Run()
}

// play fails the test if a promise is broken, and says how to see that again.
func play(t *testing.T, setup Setup) Outcome {
	t.Helper()
	if *save != "" {
		must(os.WriteFile(*save, append(value(json.Marshal(setup)), '\n'), 0o644))
	}
	setup.Trace = *trace
	outcome, err := simulator.Run(setup)
	if err == nil && outcome.Violation != nil {
		if known, listed := expectedFailures[t.Name()]; listed && strings.Contains(outcome.Violation.What, known.says) {
			eased := setup
			if known.around(&eased); !reflect.DeepEqual(eased, setup) {
				return playOn(t, eased, outcome.Violation, known.entry)
			}
		}
		err = outcome.Violation
	}
	if err != nil {
		log.Printf("%s has failed: %v", t.Name(), err) // go test says so only when the last seed has ended
		t.Fatalf("%v\n%s\nreplay: %s", err, describe(setup), replay(t, setup))
	}
	return outcome
}

// playOn is for a known bug, which ends a play before most promises have been judged.
// The setup goes round that bug, and must pass. Only then, and after the test's other demands, is the failure an expected one.
func playOn(t *testing.T, setup Setup, known *Violation, entry string) Outcome {
	t.Helper()
	outcome := play(t, setup)
	t.Cleanup(func() { t.Skipf("expected to fail: %v; see journal/bugs/%s", known, entry) })
	return outcome
}

func replay(t *testing.T, setup Setup) string {
	if test, _, ok := strings.Cut(t.Name(), "/seed"); ok {
		return fmt.Sprintf("go test ./lab/sim -run '^%s$' -v -log -seeds 1 -from %d", test, setup.Seed)
	}
	return fmt.Sprintf("go test ./lab/sim -run '^%s$' -v -log -full", t.Name())
}

func describe(setup Setup) string {
	lines := []string{""}
	for _, f := range setup.Faults {
		lines = append(lines, f.String())
	}
	for _, c := range setup.Commands {
		lines = append(lines, c.String())
	}
	setup.Faults, setup.Commands = nil, nil
	return fmt.Sprintf("%+v", setup) + strings.Join(lines, "\n  ")
}

// sample is how many seeds of each kind are played without -full.
const sample = 4

// playSeeds plays a number of schedules at once, and sums them up.
func playSeeds(t *testing.T, draw func(seed uint64) Setup, count uint64) (played []Outcome, sum Figures) {
	if *seeds > 0 {
		count = *seeds
	} else if !*full {
		count = sample
	}
	played = make([]Outcome, count)
	t.Run("seed", func(t *testing.T) {
		for i := range count {
			t.Run(fmt.Sprint(*from+i), func(t *testing.T) {
				t.Parallel()
				played[i] = play(t, draw(*from+i))
			})
		}
	})
	for _, o := range played {
		sum.Taken, sum.Refused, sum.Damages = sum.Taken+o.Taken, sum.Refused+o.Refused, sum.Damages+o.Damages
		sum.Lasted, sum.CPU, sum.Recovery = sum.Lasted+o.Lasted, sum.CPU+o.CPU, max(sum.Recovery, o.Recovery)
		sum.WorstUnexcused = max(sum.WorstUnexcused, o.WorstUnexcused)
	}
	t.Logf("%d schedules, %.0f s in %.0f s of CPU: %d frames taken, %d refused, %d faults that destroyed copies; the slowest recovery took %s, and the latest result %s without an excuse",
		count, sum.Lasted.Seconds(), sum.CPU.Seconds(), sum.Taken, sum.Refused, sum.Damages, sum.Recovery, sum.WorstUnexcused)
	return played, sum
}

func needs(t *testing.T, flag *bool, why string) {
	if !*flag {
		t.Skip(why)
	}
}
