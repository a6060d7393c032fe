package backup

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// followBackedUpMaps has the keeper go by the newest map in the backups, since that may list stores with newer ones.
// No node may have it, as under a new authority.
func (rs *Restorer) followBackedUpMaps(ctx context.Context) {
	for rs.takeBackedUpMap(ctx) {
		hearing, cancel := context.WithTimeout(ctx, timing.LedgerSession) // a store that stays silent is a doubt
		for slices.ContainsFunc(rs.Config.Select("", cluster.Store), rs.unheard) && clock.Sleep(hearing, watch.Tick) {
		}
		cancel()
	}
}

// takeBackedUpMap reports whether the stores' backups have brought the keeper a newer map.
func (rs *Restorer) takeBackedUpMap(ctx context.Context) bool {
	found := results.Evidence{Enlisted: map[string]results.Marks{}}
	rs.fetchBackups(ctx, &found)
	held, _ := rs.Maps.Current()
	newest := held
	for _, value := range results.MapsIn(found.Backups, uint64(watch.AskFounding(rs.watch, (*catalog.Founding).Own))) {
		m := &clustermap.Map{}
		err := json.Unmarshal(value, m)
		if err == nil && m.Serial > newest.Serial && (held.Serial == 0 || m.Founded == held.Founded) {
			newest = m
		}
	}
	return newest != held && rs.Maps.Take(rs.withOwnKeepers(newest)) == nil
}

// withOwnKeepers is a map, or if that lacks this keeper, its successor with the keepers of this keeper's file.
// Only a listed keeper is answered, or can change a map, so keepers with new names would be shut out for good.
func (rs *Restorer) withOwnKeepers(m *clustermap.Map) *clustermap.Map {
	if listed, err := rs.Maps.Own.ParseBeside(m.File); err != nil || listed.Lists(rs.Self) {
		return m
	}
	file, err := rs.Maps.Own.WithOwnKeepers(m.File)
	if err != nil {
		rs.Log.Warn("cannot list this keeper in the map of the backups", "error", err)
		return m
	}
	return m.Next(file, nil, clock.Now())
}

func (rs *Restorer) unheard(n *cluster.Node) bool {
	return !rs.watch.Source(n).Up
}
