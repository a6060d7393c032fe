package keeper

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/version"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// builds groups this keeper, and the nodes that it talks to, by their build. The commonest comes first.
func (k *keeper) builds() []client.Build {
	nodes := wire.PeerVersions(k.Client, k.Server)
	nodes[k.Self.Name] = wire.PeerVersion{Build: version.Build(), Protocol: version.Protocol}
	var builds []client.Build
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		v := nodes[name]
		i := slices.IndexFunc(builds, func(b client.Build) bool { return b.Name == v.Build && b.Protocol == v.Protocol })
		if i < 0 {
			i = len(builds)
			builds = append(builds, client.Build{Name: v.Build, Protocol: v.Protocol, Understood: v.Understood()})
		}
		builds[i].Nodes = append(builds[i].Nodes, name)
	}
	slices.SortStableFunc(builds, func(a, b client.Build) int { return cmp.Compare(len(b.Nodes), len(a.Nodes)) })
	return builds
}

// census asks a keeper which builds of programs its workers offer. The answer is too long to announce through the ledger.
var census = wire.Method[struct{}, *dispatch.Census]{Name: "census", Callers: []cluster.Role{cluster.Keeper}}

func (k *keeper) answerCensus(context.Context, wire.Peer, struct{}) (*dispatch.Census, error) {
	own := k.dispatcher.Census()
	return &own, nil
}

// A tally is what the workers of all keepers offer, and the commonest build of each program.
type tally struct {
	dispatch.Census
	votes map[string]dispatch.Vote
}

func (k *keeper) countBuilds(all dispatch.Census) {
	last, next := k.tally.Load(), &tally{all, map[string]dispatch.Vote{}}
	listed := len(k.Config.Select("", cluster.Worker))
	for program := range all.Builds {
		next.votes[program] = all.Vote(time.Now(), program, last.votes[program], listed)
	}
	k.tally.Store(next)
}

// programBuilds counts all workers by their build of a program.
func (k *keeper) programBuilds(program string) map[string]int {
	builds := map[string]int{}
	for build, workers := range k.tally.Load().Builds[program] {
		builds[build] = workers.Len()
	}
	return builds
}

// oddWorkers lists the workers that offer another build of a program than most do.
func (k *keeper) oddWorkers() (odd []client.OddWorkers) {
	all, listed := k.tally.Load(), k.Config.Select("", cluster.Worker)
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
