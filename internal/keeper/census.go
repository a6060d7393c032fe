package keeper

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	// censusWait is how long a keeper has to answer for its workers to be counted.
	censusWait = 2 * time.Second
	// maxStalled bounds the reasons in one answer, apart from those of prompt passes, which page someone.
	maxStalled = 32
)

// census asks a keeper about its workers.
var census = wire.Method[struct{}, farm]{Name: "census", Callers: []cluster.Role{cluster.Keeper}}

// A farm is the workers of one keeper, or of all that have answered.
type farm struct {
	Workers map[string]client.Workers // by site
	Stalled map[string]string         // why a pass cannot go on, by stallKey
	Census  dispatch.Census
	Conduct dispatch.Conduct
	// Keeper says whose answer this is, and Misses what it cannot reach.
	Keeper string
	Misses []string
	// Division is that keeper's; see division.
	Division uint32

	votes          map[string]dispatch.Vote // by program
	quick, sitting []string                 // see Conduct.Named
}

func stallKey(run uint64, pass string) string { return fmt.Sprint(run, "/", pass) }

func (k *keeper) ownFarm() farm {
	own := farm{Workers: map[string]client.Workers{k.Self.Location: k.dispatcher.Workers()}, Stalled: map[string]string{}, Census: k.dispatcher.Census()}
	own.Conduct = k.dispatcher.Conduct()
	own.Keeper, own.Misses, own.Division = k.Self.Name, k.ownMisses(), k.division
	for _, run := range slices.Backward(k.resultDB.Runs()) {
		for _, pass := range k.resultDB.Passes(run) {
			fits := len(own.Stalled) < maxStalled || pass.Name == frame.Prompt
			if why := k.dispatcher.Stalled(run, pass.Name); why != "" && fits {
				own.Stalled[stallKey(run, pass.Name)] = why
			}
		}
	}
	return own
}

// noFarm is a farm without workers.
func (k *keeper) noFarm() *farm {
	sites := map[string]client.Workers{k.Config.Sites[0]: {}, k.Config.Sites[1]: {}}
	return &farm{Workers: sites, Stalled: map[string]string{}, votes: map[string]dispatch.Vote{}}
}

func (f *farm) add(other farm) {
	for site, w := range other.Workers {
		sum := f.Workers[site]
		sum.Workers += w.Workers
		sum.Quarantined += w.Quarantined
		sum.Slots += w.Slots
		sum.Busy += w.Busy
		f.Workers[site] = sum
	}
	for pass, why := range other.Stalled {
		f.Stalled[pass] = max(f.Stalled[pass], why)
	}
	f.Census.Merge(other.Census)
	f.Conduct.Merge(other.Conduct)
}

// takeCensus keeps the sum of all keepers' farms up to date.
func (k *keeper) takeCensus(ctx context.Context) {
	others := slices.DeleteFunc(k.Config.Select("", cluster.Keeper), func(n *cluster.Node) bool { return n == k.Self })
	listed := len(k.Config.Select("", cluster.Worker))
	for clock.Sleep(ctx, choreEvery) {
		last, all := k.farm.Load(), k.noFarm()
		asking, cancel := context.WithTimeout(ctx, censusWait)
		farms := append(askAll(asking, k.Client, census, others, struct{}{}), k.ownFarm())
		for _, f := range farms {
			all.add(f)
		}
		cancel()
		for program := range all.Census.Builds {
			all.votes[program] = all.Census.Vote(time.Now(), program, last.votes[program], listed)
		}
		all.quick, all.sitting = all.Conduct.Named()
		k.farm.Store(all)
		k.compareDivisions(farms)
		k.compareMisses(farms)
	}
}

// stalled is some keeper's reason why a pass cannot go on, or empty.
func (k *keeper) stalled(run uint64, pass string) string {
	if !k.resultDB.Loaded() {
		return "this keeper has not read the ledger, and so cannot count its results"
	}
	return k.farm.Load().Stalled[stallKey(run, pass)]
}

// programBuilds counts all workers by their build of a program.
func (k *keeper) programBuilds(program string) map[string]int {
	builds := map[string]int{}
	for build, workers := range k.farm.Load().Census.Builds[program] {
		builds[build] = workers.Len()
	}
	return builds
}

// oddWorkers lists the workers that offer another build of a program than most do.
func (k *keeper) oddWorkers() (odd []client.OddWorkers) {
	all, listed := k.farm.Load().Census, k.Config.Select("", cluster.Worker)
	for _, program := range slices.Sorted(maps.Keys(all.Builds)) {
		ranked := all.Ranked(program)
		for _, build := range ranked[1:] {
			group := client.OddWorkers{Program: program, ProgramID: build, Commonest: ranked[0]}
			for place, n := range listed {
				if all.Builds[program][build].Has(uint32(place)) {
					group.Workers = append(group.Workers, n.Name)
				}
			}
			odd = append(odd, group)
		}
	}
	return odd
}
