package deletion

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// theMap stands for the cluster's map among the names of keepers.
const theMap = "the map"

// CheckFilesAgree refuses if some keeper proposes an archive that the map lacks, and so nobody can check.
func (p *Purger) CheckFilesAgree(guardians results.Guardians) error {
	demands := p.Demands(guardians)
	for _, name := range slices.Sorted(maps.Keys(demands)) {
		if demands[name] != p.OwnArchive() {
			return wire.Errorf(http.StatusConflict, "the cluster file of %s names an archive %s, and the map "+
				"does not: run `butterfly cluster apply` with the right file", name, demands[name])
		}
	}
	return nil
}

// binding is what a deletion must meet: the map's demands, and those of the files that keepers propose in its place.
func (p *Purger) binding(guardians results.Guardians) results.Guardians {
	current, _ := p.Maps.Current()
	binding := results.Guardians{theMap: {Archive: p.OwnArchive(), Grace: p.Config.Now().DeleteGrace}}
	if loosened, file := p.Maps.Unwarranted(); loosened != "" { // it may be the stricter in other things
		binding["the ledger"] = results.Guardian{Archive: file.Demand(), Grace: file.DeleteGrace}
	}
	for name, g := range guardians {
		if g.Epoch >= current.Epoch && !current.Has(g.File) && p.Config.Node(name) != nil {
			binding[name] = g
		}
	}
	return binding
}

// Demands are the archives that a run must be in, by who names each.
func (p *Purger) Demands(guardians results.Guardians) map[string]string {
	demands := map[string]string{}
	for name, g := range p.binding(guardians) {
		if g.Archive != "" {
			demands[name] = g.Archive
		}
	}
	return demands
}

// Grace is the longest delete_grace that binds, or that was promised to a deletion which is in its grace.
func (p *Purger) Grace(d inventory.Deletion, guardians results.Guardians) (longest time.Duration) {
	if current, _ := p.Maps.Current(); d.InGrace {
		longest = cmp.Or(d.Grace, current.FirstGrace)
	}
	for _, g := range p.binding(guardians) {
		longest = max(longest, g.Grace)
	}
	return longest
}

// OwnArchive is what the cluster's map demands of a run before it is deleted, or is empty.
func (p *Purger) OwnArchive() string { return p.Config.Now().Demand() }
