package keeper

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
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
